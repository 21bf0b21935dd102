# Scoring a prompt

Evaluation harnesses send a text with `echo` and `logprobs`, and read each of its tokens' log-probability. ca79087a refused that. The question was who computes them, and what the label then means. Only the last option was built.

| option | what goes wrong |
| --- | --- |
| An auditor runs the reference, as for a comparison | A whole evaluation runs on trusted machines, and has no route or receipt. |
| The session scores each row before its first token | The head's time for hundreds of rows would show to volunteers, so a canary would have to spend it too. |
| The last stage's rows ride on the first token, and are scored once it is released (chosen) | The rows stay in memory until then, so they are booked with the answer. |

The rows come of the same attempt as the token, so a rewind drops both, and the receipt covers both. If a canary takes the request's place, they are the reference's.

A check of coarse hops bounds the distributions of an answer's tokens only. Bounding the prompt's too would need that distance calibrated anew, or honest volunteers' answers would be tainted. So scores are served in `exact`, at its price.
`tests/test_apis.py` finds them equal, bit for bit, to those that the same 299 tokens had as an answer, also from a reused prompt; and the same for a short prompt that a canary displaced.

A list of prompts is one answer with one receipt, as `n` choices are. Each prompt's seeds start anew, so it gets what it would get alone.
