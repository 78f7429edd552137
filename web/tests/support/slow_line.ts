import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import type { TestContext } from "node:test";

const PACKET_BYTES = 1400;
const TICK_INTERVAL_MS = 10;

/** Returns an origin for each of `origins`. Their responses share one line of `rateKbitS`, a packet each in turn. */
export async function startSlowLine(test: TestContext, origins: string[], rateKbitS: number) {
  const pairs = new Set<{ client: Socket; gateway: Socket }>();
  let [creditBytes, tickTimeMs] = [0, performance.now()];
  const timer = setInterval(() => {
    const elapsedMs = performance.now() - tickTimeMs;
    tickTimeMs += elapsedMs;
    creditBytes = Math.min(creditBytes, 0) + (elapsedMs * rateKbitS) / 8;
    // A pair that has sent moves to the end of the set, and so is visited again.
    for (const pair of pairs) {
      if (creditBytes <= 0) break;
      const packet: Buffer | null = pair.gateway.read(Math.min(pair.gateway.readableLength, PACKET_BYTES));
      if (!packet) continue;
      creditBytes -= packet.length;
      pair.client.write(packet);
      pairs.delete(pair);
      pairs.add(pair);
    }
  }, TICK_INTERVAL_MS);
  const servers = origins.map((origin) =>
    createServer({ noDelay: true }, (client) => {
      const pair = {
        client,
        gateway: connect({ host: "127.0.0.1", port: Number(new URL(origin).port), noDelay: true }),
      };
      pairs.add(pair);
      client.pipe(pair.gateway);
      for (const socket of [client, pair.gateway]) socket.on("error", () => undefined);
      pair.gateway.on("close", () => client.end());
      client.on("close", () => pairs.delete(pair) && pair.gateway.destroy());
    }).listen(0, "127.0.0.1"),
  );
  test.after(() => {
    clearInterval(timer);
    for (const { client } of pairs) client.destroy();
    for (const server of servers) server.close();
  });
  await Promise.all(servers.map((server) => once(server, "listening")));
  return servers.map((server) => `http://127.0.0.1:${(server.address() as AddressInfo).port}`);
}
