// The mock camera of the npm package `onvif`, which answers with recorded responses, behind a login check.
import { createHash } from "node:crypto";
import dgram from "node:dgram";
import http, { type IncomingMessage, type ServerResponse } from "node:http";
import { createRequire } from "node:module";
import type { AddressInfo } from "node:net";
import { Readable } from "node:stream";
import { text as readText } from "node:stream/consumers";
import { mock } from "node:test";

export const CAMERA_PASSWORD = "p<&ss word";
/** In the mock's GetSystemDateAndTime. */
const CAMERA_UTC_MS = Date.parse("2014-12-24T19:14:37Z");
const NOT_AUTHORIZED_FAULT =
  '<e:Envelope xmlns:e="http://www.w3.org/2003/05/soap-envelope"><e:Body><e:Fault><e:Code><e:Value>e:Sender</e:Value>' +
  "<e:Subcode><e:Value>ter:NotAuthorized</e:Value></e:Subcode></e:Code></e:Fault></e:Body></e:Envelope>";

// The mock would listen on every interface and join a multicast group, so only its request handler is taken.
let handleMockRequest: (request: Readable, response: ServerResponse) => void;
mock.method(dgram, "createSocket", () => ({ on() {}, bind() {} }));
mock.method(http, "createServer", (handler: typeof handleMockRequest) => ({
  listen: () => (handleMockRequest = handler),
}));
for (const name of ["coffeescript/register", "onvif/test/serverMockup.coffee"]) createRequire(import.meta.url)(name);
mock.restoreAll();

function isTokenValid(body: string) {
  const readElement = (name: string) => new RegExp(`<${name}\\b[^>]*>([^<]*)`).exec(body)?.[1] ?? "";
  const created = readElement("Created");
  const hash = createHash("sha1").update(readElement("Nonce"), "base64").update(created).update(CAMERA_PASSWORD);
  return readElement("Password") === hash.digest("base64") && Math.abs(Date.parse(created) - CAMERA_UTC_MS) < 3600_000;
}

function isDigestValid({ headers, url }: IncomingMessage) {
  const readField = (name: string) => new RegExp(`\\b${name}="?([^",]*)`).exec(headers.authorization ?? "")?.[1];
  const hashFields = (...fields: unknown[]) => createHash("md5").update(fields.join(":")).digest("hex");
  const secret = hashFields("lookout", "camera", CAMERA_PASSWORD);
  const expected = hashFields(secret, "n1", readField("nc"), readField("cnonce"), "auth", hashFields("POST", url));
  return readField("response") === expected;
}

export async function startOnvifServer(scheme: "token" | "digest") {
  const requests: { isAccepted: boolean; hasLogin: boolean; body: string }[] = [];
  const server = http.createServer(async (request, response) => {
    const body = await readText(request).catch(() => "");
    const isAccepted = scheme === "token" ? isTokenValid(body) : isDigestValid(request);
    const hasLogin = body.includes("UsernameToken") || "authorization" in request.headers;
    requests.push({ isAccepted, hasLogin, body });
    if (isAccepted || body.includes("<GetSystemDateAndTime")) handleMockRequest(Readable.from([body]), response);
    else if (scheme === "token") response.writeHead(400).end(NOT_AUTHORIZED_FAULT);
    else response.writeHead(401, { "WWW-Authenticate": 'Digest realm="camera", nonce="n1", qop="auth"' }).end();
  });
  await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve).unref());
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}/onvif/device_service`, requests };
}
