# Thinking, apart from the answer

**The problem.** A reasoning model's thinking came back as `content`. Where the template opens `<think>` itself, the user did not even get the opening mark. With a schema it was worse:
the grammar forced JSON at once, inside the open mark, so the model never thought.

**Which models think.** Those whose template names one of five pairs of marks. The end of the prompt says the rest: it ends with the opening mark, with the closing one, or leaves the choice to the model.
Of 118 real templates, some 30 opened the mark themselves and some 20 left the choice. gpt-oss's channels and Gemma 4's are not read; neither family is served.

**Where it is split.** Splitting only as the response is written would have been least code, and wrong three times: a stop string would end the answer inside its thinking, a call that the model
only considers would be forced to its end, and the validator would see thinking as broken JSON. So `Allowed` carries it, and the decoder, the reader of calls and the validator share one `Splitter`.

**The grammar** has the thinking as a lazy lexeme. The mark that opens a call is lazy too, and would match inside the thinking, so the first call excludes any text that begins with the opening mark.
Masking by hand until the closing mark was the other option. It would have had to split tokens that run across that mark, which llguidance does already.

**A wrong guess.** Blanks were at first allowed before the opening mark everywhere. Under a schema, a model that only wanted a newline before its JSON would then have had no way on but to think.

No real reasoning model has run through this. The tests use a scripted model, and real templates only for their prompts.
