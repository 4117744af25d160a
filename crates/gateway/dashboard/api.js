// Calls to the gateway, and how long their answers count as the present.

const TIMEOUT_MS = 10_000;
const POLL_MS = 1000;
/** A gateway may wait 3 s for the present before it answers. */
const FRESH_MS = 5000;

/** Gives the answer, or throws: a `Problem` if the gateway sent one. */
export async function get(path, query = {}) {
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
  // A relative URL would inherit a password from the page's, and `fetch` refuses those.
  const url = new URL(`v1/${path}`, location.origin + location.pathname);
  url.search = parameters;
  const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Problem(body);
  return body;
}

export class Problem extends Error {
  constructor({ code, detail }) {
    super(detail);
    this.code = code;
  }
}

/** Asks one question again and again, and calls `draw` with itself whenever there is news or time has passed. */
export class Poll {
  /** The last answer, which outlives a failure. */
  answer = null;
  /** Why the last call failed, if it did. */
  failure = null;
  #heardAt = Date.now();
  #ticker;

  constructor(ask, draw) {
    this.#ticker = setInterval(() => draw(this), POLL_MS);
    const round = async () => {
      if (!this.#ticker) return;
      try {
        [this.answer, this.failure, this.#heardAt] = [await ask(), null, Date.now()];
      } catch (error) {
        this.failure = error;
      }
      setTimeout(round, POLL_MS);
      if (this.#ticker) draw(this);
    };
    round();
  }

  get isSilent() {
    return this.failure !== null || Math.abs(Date.now() - this.#heardAt) > FRESH_MS;
  }

  /** Nothing is drawn after this, not even a reply that is on its way. */
  stop() {
    this.#ticker = clearInterval(this.#ticker);
  }
}
