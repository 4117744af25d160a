/** A gateway may wait 3 s for the present, and a browser sends only six calls at a time. */
const TIMEOUT_MS = 8000;

/** Gives the answer, or throws an error that has the problem's `code` if the gateway sent one. */
export async function get(path) {
  const response = await fetch(`v1/${path}`, { cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), { code: body.code });
  return body;
}
