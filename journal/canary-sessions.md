# Canaries on a language model

A volunteer sees a session's two lengths, when each token comes and how it ends. Stage 1 also sees its words.

## The same path

A canary is a `Completion` like a user's, on the same head, with a reader that drops what it reads. It takes its sampling settings from a real session, because
they set the time that a token takes. To end after exactly *n* tokens it bans the model's end tokens. To hang up, its reader goes away after as many tokens, and
as long after the last, as a user did. Its prompt is made ahead, since a user's is ready when the timetable hears of it.

## Lengths

Copying a recent session is the obvious way, and it makes twins: a real pair of lengths is often new, and a copy never is. Adding noise has the opposite fault,
since a benchmark's sessions are all alike. So a length is copied only if it has come twice, and is otherwise replaced by one nearby that has not come.
New lengths are then as common among canaries as Good and Turing's estimate says that they are among real sessions.

The AUC of single clues, over 17,000 canaries of young gateways with three kinds of user (`crates/dispatch/tests/canary/sessions.rs`):

| | both lengths seen before | prompt's length seen | answer's seen in the last 50 | six clues of size and kind, at worst |
| --- | --- | --- | --- | --- |
| first version | 0.512 | 0.520 | 0.521 | 0.513 |
| now | 0.517 | 0.505 | 0.511 | 0.507 |

The first version drew the two lengths apart whenever the pair was new, and so gave chats the benchmark's prompt or its answer.
These are single clues without timing.

## Words that never repeat

| option | why not |
| --- | --- |
| a list, used once | At the target it needs 2 million prompts a day. |
| a filter of what was sent, with the hashes divided among gateways | It needs a disk, fills up, and forgets when the disk is lost. |
| enough chance in each prompt (chosen) | Short prompts end in a few random words. |

Each choice from a list counts its bits, less three for each sentence, since up to eight are tried for one that fits. Where the sum is under 48, words from the model's
vocabulary replace the prompt's end. So a corpus of one line still never repeats. A prompt of one to three tokens cannot hold 48 bits, and one of a single token does repeat.
A test with a corpus whose entries were empty made repeats, because different choices gave the same text; empty entries are now dropped.

## One drill

The tiny model in 2 stages and 3 pipelines, with one gateway: 120 sessions a second for 150 s, a tenth of them cancelled, on an overloaded machine. There were 364 canaries
among 17,975 requests. The red team's AUCs, with 95% intervals:

| | sizes, times, source and rate | repeats, popular ones set aside | content |
| --- | --- | --- | --- |
| one volunteer | 0.53 ± 0.03 | 0.61 ± 0.03 | 0.91 ± 0.02 |
| the first stage | 0.52 ± 0.03 | 0.65 ± 0.02 | 0.95 ± 0.01 |

That is too few canaries to show the promised 0.52, or a miss of it. Content is not promised, and it is not hidden: the drill's users write other text than our corpus.

## What is left

- A reader would soon know the built-in corpus. Its long prompts also change the subject with each sentence.
- A canary is one turn. It is as long as users' later turns are, but never the sequel of an earlier canary.
- A canary's hang-up is timed to the millisecond only.
