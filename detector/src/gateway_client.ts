const REQUEST_TIMEOUT_MS = 15_000;
/** Another gateway may not have these. */
const GATEWAY_ERRORS = ["not_ready", "busy", "unavailable", "too_many_connections", "internal_error"];

export class ApiError extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

export interface Reply {
  headers: Headers;
  body: Buffer;
}

/** Sends each request to the gateway that last answered, and else to the others. */
export class GatewayClient {
  private origins: string[];

  constructor(
    urls: string[],
    private readonly token: string,
  ) {
    if (urls.length === 0) throw new Error("gateways must list at least one URL");
    this.origins = urls.map((text) => {
      const { protocol, hostname, origin } = new URL(text);
      if (protocol !== "https:" && !/^(127\.[\d.]+|\[::1\]|localhost)$/.test(hostname))
        throw new Error(`gateway URL ${origin} must use https, because its host is not a loopback address`);
      return origin;
    });
  }

  /** `path` follows /api/v1/. Throws ApiError. */
  async sendRequest(path: string, method = "GET", fields?: object): Promise<Reply> {
    const failures: string[] = [];
    for (const origin of this.origins) {
      try {
        const response = await fetch(`${origin}/api/v1/${path}`, {
          method,
          headers: { Authorization: `Bearer ${this.token}` },
          body: fields && JSON.stringify(fields),
          signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
        });
        const body = Buffer.from(await response.arrayBuffer());
        if (response.ok) {
          this.origins = [...new Set([origin, ...this.origins])];
          return { headers: response.headers, body };
        }
        const { error, message } = JSON.parse(body.toString()) as { error: string; message: string };
        throw new ApiError(error, message);
      } catch (error) {
        if (error instanceof ApiError && !GATEWAY_ERRORS.includes(error.code)) throw error;
        const { message, cause } = error as Error;
        failures.push(`${origin}: ${cause instanceof Error ? cause.message : message}`);
      }
    }
    throw new ApiError("unreachable", `no gateway answered: ${failures.join("; ")}`);
  }
}
