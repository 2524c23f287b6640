import { ponder } from "ponder:registry";
import { seen } from "ponder:schema";

ponder.on("Coin:Transfer", async ({ event: { id, args }, context }) => {
  await context.db.insert(seen).values({ id, chainId: context.chain.id, from: args.from, amount: Number(args.amount) });
});
