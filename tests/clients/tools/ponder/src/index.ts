import { ponder } from "ponder:registry";
import { seen } from "ponder:schema";

ponder.on("Counter.add()", async ({ event, context }) => {
  await context.db.insert(seen).values({ id: event.id, kind: "call", amount: Number(event.args[0]), count: Number(event.result) });
});

ponder.on("Counter:Added", async ({ event, context }) => {
  await context.db.insert(seen).values({ id: event.id, kind: "log", amount: Number(event.args.amount), count: Number(event.args.count) });
});
