//! The fields that are taken, and that nothing reads.
//!
//! Invariant: any answer that is right without one of these is right with it.

use serde_json::Value;

/// These say who asks, or how a server might cache, schedule or bill.
const HINTS: &[&str] = &[
    "access_programs",
    "cache_control",
    "cache_prompt",
    "chat_id",
    "client_metadata",
    "context_management",
    "conversation_id",
    "diagnostics",
    "id_slot",
    "inference_geo",
    "keep_alive",
    "max_tool_calls",
    "metadata",
    "num_ctx",
    "prediction",
    "priority",
    "prompt_cache_options",
    "prompt_cache_retention",
    "request_country",
    "request_id",
    "return_progress",
    "safety_identifier",
    "server_timeout_minutes",
    "service_tier",
    "session_id",
    "speed",
    "storage_routing",
    "store",
    "timings_per_token",
    "trace",
    "transforms",
    "truncation",
    "user",
    "user_profile_id",
    "verbosity",
    "workspace_id",
];

/// These tune samplers that are off, since [`NEUTRAL`] takes no value that turns one on.
const TUNINGS: &[&str] = &[
    "dry_allowed_length",
    "dry_base",
    "dry_penalty_last_n",
    "dry_sequence_breakers",
    "dynatemp_exponent",
    "mirostat_eta",
    "mirostat_tau",
    "xtc_threshold",
];

/// Parameters of other servers that are not supported, or not in every call, with the values that do nothing.
const NEUTRAL: &[(&str, &str)] = &[
    ("add_generation_prompt", "[true]"),
    ("background", "[false]"),
    ("bad_words", "[[]]"),
    ("best_of", "[1]"),
    ("chat_template_kwargs", "[{}]"),
    ("continue_final_message", "[false]"),
    ("dry_multiplier", "[0]"),
    ("dynatemp_range", "[0]"),
    ("early_stopping", "[false]"),
    ("echo", "[false]"),
    ("function_call", r#"["none", "auto"]"#),
    ("functions", "[[]]"),
    ("grammar", r#"[""]"#),
    ("include_stop_str_in_output", "[false]"),
    ("length_penalty", "[1]"),
    ("lora", "[[]]"),
    ("mcp_servers", "[[]]"),
    ("min_keep", "[0]"),
    ("mirostat", "[0]"),
    ("modalities", r#"[["text"]]"#),
    ("models", "[[]]"),
    ("n", "[1]"),
    ("n_keep", "[0]"),
    ("n_probs", "[0]"),
    ("plugins", "[[]]"),
    ("provider", "[{}]"),
    ("reasoning_effort", r#"["none"]"#),
    ("response_format", r#"[{"type": "text"}]"#),
    ("return_tokens_as_token_ids", "[false]"),
    ("skip_special_tokens", "[true]"),
    ("spaces_between_special_tokens", "[true]"),
    ("suffix", r#"[""]"#),
    ("tfs_z", "[1]"),
    ("tool_choice", r#"["none", "auto"]"#),
    ("tools", "[[]]"),
    ("top_a", "[0]"),
    ("top_logprobs", "[0]"),
    ("top_n_sigma", "[-1, 0]"),
    ("typical_p", "[1]"),
    ("use_beam_search", "[false]"),
    ("xtc_probability", "[0]"),
];

/// The fields of a message that some server shows its model. Any other is its application's own.
const SPOKEN: &[&str] = &[
    "attachments",
    "audio",
    "content",
    "files",
    "function_call",
    "images",
    "name",
    "partial",
    "parts",
    "prefix",
    "reasoning",
    "reasoning_content",
    "refusal",
    "text",
    "thinking",
    "tool_call_id",
    "tool_calls",
    "tool_name",
    "toolCalls",
    "toolInvocations",
    "tools",
];

/// Whether the parameter with this `name` is harmless, whatever its value.
pub(crate) fn is_hint(name: &str) -> bool {
    HINTS.contains(&name) || TUNINGS.contains(&name)
}

/// The values with which the parameter of this `name` does nothing.
pub(crate) fn neutral_values(name: &str) -> Vec<Value> {
    let known = NEUTRAL.iter().find(|it| it.0 == name).map_or("[]", |it| it.1);
    serde_json::from_str(known).expect("valid JSON")
}

/// Whether a message's field with this `name` is no part of what was said.
pub(crate) fn is_remark(name: &str) -> bool {
    !SPOKEN.contains(&name)
}
