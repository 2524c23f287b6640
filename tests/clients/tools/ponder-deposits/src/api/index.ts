import { Hono } from "hono";
import { db } from "ponder:api";
import { seen } from "ponder:schema";

export default new Hono().get("/seen", async (context) => context.json(await db.select().from(seen).orderBy(seen.chainId)));
