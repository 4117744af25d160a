// A gateway that restarts while the log stands still may be unable to rebuild its state, so the browser keeps a copy.

/** Change it when the panels need more of a state than an earlier release has stored. */
const KEY = "known-2";

let kept = null;
try {
  kept = JSON.parse(localStorage.getItem(KEY));
} catch {
  // Without storage, the copy lasts until the page is closed.
}

/** The gateway's state if that is the present, and otherwise the later of it and our copy. */
export function lastKnown({ federation_id, caught_up, known }) {
  if (kept?.status.federation_id !== federation_id) kept = null;
  if (!known || (!caught_up && kept?.status.position >= known.status.position)) return kept;
  kept = known;
  try {
    localStorage.setItem(KEY, JSON.stringify(known));
  } catch {
    // As above.
  }
  return known;
}
