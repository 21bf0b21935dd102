# Fitting a history to its template

**The problem.** OpenAI's API takes any order of turns, any id for a call, and any number of calls in a turn. Templates do not: Mistral Nemo's wants ids of nine characters and turns that
alternate, and Llama 3.1's one call at a time. An agent got a 400 on its second step.

| option | why not |
| --- | --- |
| Always rewrite | It changes prompts that were right. |
| A table of models | A fine-tuned model has its own template under any name. |
| On a refusal, try one rewriting after another | Up to seven runs for a request, in a process that all users share, and the first that works may have changed too much. |
| **Probe as the model loads; rewrite on a refusal** | Chosen. A request takes one run, or at most four. |

`history.rs` has seven fits, each with a few short conversations. A template needs a fit if it refuses one of those. If it refuses even the fitted history, and there are tools, they
are spelt out in plain words, as for a template that knows none. That serves a template that cannot write a schema, or a call that was cut short.

Only a refusal that Jinja would make too starts any of this. After one of [our own](bugs/bug-594-pythons-types-in-a-template.md), another prompt would hide the fault, as in [bug 770](bugs/bug-770-a-second-try-with-other-variables.md).

## Numbers

100 random histories went through each of the 118 templates that `trl` ships, leaving out its variants for training.

| | of 11,800 |
| --- | --- |
| refused as they came | 743, and an uncounted part of the 5,959 whose tools are always spelt out |
| refused now | 83, all by four templates of vision models that want a list as `content` |

## Wrong guesses

- **An empty turn would do as a filler.** Mistral's newer templates refuse an empty answer. It is now `...`, and a client's own empty turn gets that too where it must.
- **Joining neighbours makes turns alternate.** A property test found a system message between two turns of one side.
- **A template that takes a history writes all of it.** Those of SmolLM3, Qwen3-VL, gpt-oss and R1's distillations silently keep one system message: 17 to 48 were lost in the 100 histories. Such a
  template is now found by a probe too, and always gets one system message, with later ones as the user's words. This is the one place where a prompt departs from a prompt that `transformers` gives.

Some loss is left, as in `transformers`. Mistral Nemo's template writes no words beside a call, and no system message unless the user spoke last. Gemma 3's, Cohere's and an older one of Mistral's lost a system message in 3 to 5 histories.
