// What the model is shown of a chat. A turn is `{ asked, replies, isPrivate }`: a question, each try at answering it,
// and whether volunteers must not see it.

// The latest of a turn's answers that may be built on.
const answerOf = ({ replies }) => replies.findLast((it) => it.text && it.state !== "failed" && it.status !== "tainted");
const isHiddenFrom = (next) => (turn) => turn.isPrivate && !next.isPrivate;
const isTainted = (turn) => !answerOf(turn) && turn.replies.some((it) => it.status === "tainted");

// The messages that ask `next` after the `earlier` turns. A tainted answer is left out, since a cheater's words
// would steer the later ones. So is its question, which the model would else answer in the place of this one.
export function messagesFor(earlier, next) {
  const user = (content) => ({ role: "user", content });
  const shown = earlier.filter((turn) => answerOf(turn) && !isHiddenFrom(next)(turn));
  const exchanges = shown.flatMap((turn) => [user(turn.asked), { role: "assistant", content: answerOf(turn).text }]);
  return [...exchanges, user(next.asked)];
}

// Says what `messagesFor` leaves out of the `earlier` turns, if it is given only those from `first` on.
export function caveatFor(earlier, first, next) {
  const shown = earlier.slice(first).filter((turn) => !isHiddenFrom(next)(turn));
  const hidden = earlier.length - first - shown.length;
  const tainted = shown.filter(isTainted).length;
  const unanswered = shown.filter((turn) => !answerOf(turn)).length - tainted;
  const some = (n, one, several) => (n === 1 ? one : `${n} ${several}`);
  return [
    first > 0 && `The chat no longer fits the model, so it was not shown the first ${some(first, "question and its answer", "questions and their answers")}.`,
    hidden > 0 && `Volunteers answered this, so the model was not shown ${some(hidden, "an earlier private question, or its answer", "earlier private questions, or their answers")}.`,
    tainted > 0 && `The model was not shown ${some(tainted, "an earlier answer that is tainted, or its question", "earlier answers that are tainted, or their questions")}.`,
    unanswered > 0 && `The model was not shown ${some(unanswered, "an earlier question", "earlier questions")} that got no answer.`,
  ].filter(Boolean).join(" ") || undefined;
}
