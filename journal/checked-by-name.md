# Trust for programs that show no label

**The problem.** Codex, opencode, cline, aider, lm-eval and LiteLLM all worked against a pool, and none showed its user a label. They let one set an address, a key and a model's name, and `check` could be asked for only in a body.

## Asking

- **A name and a token both set one flag,** and [the path that holds calls back](calls-under-a-check.md) does the rest. A body cannot turn it off, though it may still ask for a coarse route.
- **The token's mark follows its limits.** Beside its rights, where `--one-person` has its own, an older gateway would have read an ordinary token and served unchecked answers. Now it refuses the token. So does the stand-in, which has no such path.
- **A held stream sends comments, or Anthropic's pings.** An event would also reset the timers of clients that count only events, but OpenAI's own library wants `response.created` first, and that has the receipt, which is not known until the last making.

## Other servers' requests

| choice | why |
| --- | --- |
| A last message of the assistant's still opens a new turn, unless the request asks to go on | OpenAI, vLLM and our last release do that, and programs with several agents rely on it. OpenRouter and llama-server go on; no default suits both. |
| A message's unknown fields are taken, but for a list that some server shows its model | Applications' own keys have no end. A request's unknown fields are still refused, since a misspelt setting would be lost. |
| `provider` is refused unless it is empty | It can demand that nobody keep the prompt, which a pool cannot promise. |
| `choice`, `regex` and `grammar` are refused | They have a mask choose values, and their answers are no JSON. |
| `stop_token_ids` with tools or a schema takes only the model's own ends | Any other could end JSON in its middle, as if it were whole. |
| A hundred calls to the tokenizer count as one request | lm-eval makes one for each text, and does not wait after a 429. Their time is charged as tokens. |
| Reused tokens count a tenth once the answer has ended | How many are reused is known only then. The whole prompt is still paid ahead, which lowers a user's burst and not its steady rate. A coarse check is charged in full, since auditors keep nothing for it. |
