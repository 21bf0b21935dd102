// Asks a pool through Vercel's AI SDK, and prints what came back. The provider finds the pool by
// OPENAI_BASE_URL and OPENAI_API_KEY. The argument, if any, is JSON to add to each request.
import { createOpenAI } from "@ai-sdk/openai";
import { Output, generateText, stepCountIs, streamText, tool } from "ai";
import { z } from "zod";

const more = JSON.parse(process.argv[2] ?? "{}");
const withMore = (url, init) => fetch(url, { ...init, body: JSON.stringify({ ...JSON.parse(init.body), ...more }) });
const model = createOpenAI({ fetch: withMore })("hearthmesh");
const town = z.enum(["Oslo", "Lima"]);
const weather = tool({
  description: "The weather in a town.",
  inputSchema: z.object({ town }),
  execute: async ({ town }) => `Rain in ${town}`,
});

async function streamed(options) {
  const result = streamText(options);
  let text = "";
  for await (const part of result.fullStream) {
    if (part.type === "error") throw part.error;
    if (part.type === "text-delta") text += part.text;
  }
  const steps = await result.steps;
  if (text !== steps.map((it) => it.text).join("")) throw new Error("the deltas are not the text");
  return { steps, response: await result.response, output: await result.output };
}

async function askAll(ask) {
  const question = [{ role: "user", content: "Hello" }];
  const first = await ask({ model, messages: question });
  // The SDK sends the first answer back as a reference to its item.
  const second = await ask({ model, messages: [...question, ...first.response.messages, ...question] });
  const called = await ask({
    model,
    prompt: "Will it rain?",
    tools: { weather },
    stopWhen: stepCountIs(2),
    prepareStep: ({ stepNumber }) => (stepNumber === 0 ? { toolChoice: "required" } : {}),
  });
  const typed = await ask({ model, prompt: "Name a town.", output: Output.object({ schema: z.object({ town }) }) });
  const steps = [first, second, called, typed].flatMap((it) => it.steps);
  return {
    text: first.steps[0].text,
    promptTokens: steps.map((it) => it.usage.inputTokens),
    results: called.steps[0].toolResults.map((it) => it.output),
    typed: typed.output,
    receipts: steps.map((it) => it.response.id),
  };
}

console.log(JSON.stringify(await Promise.all([generateText, streamed].map(askAll))));
