//! A report as a page with plots: one HTML file that needs nothing else.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use serde::Serialize;

const STYLE: &str = include_str!("../../../web/base.css");
/// Each after those that it imports.
const SCRIPTS: [&str; 3] = [
    include_str!("../../../web/dom.js"),
    include_str!("../../../web/plot.js"),
    include_str!("../../../web/report.js"),
];

/// Writes the page of `report`, a [`Report`](crate::report::Report) or `{"runs": [..]}` of them,
/// beside `json_file`. Returns where.
pub fn write(json_file: &Path, title: &str, report: &impl Serialize) -> io::Result<PathBuf> {
    // Escaped, so that no name in the report can close the element around it.
    let data = serde_json::json!({ "title": title, "report": report }).to_string();
    let data = data.replace('<', "\\u003c");
    let lines = SCRIPTS.iter().flat_map(|script| script.split_inclusive('\n'));
    let script: String = lines.filter(|line| !line.starts_with("import ")).collect();
    let page = format!(
        r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Hearthmesh report</title>
<style>{STYLE}</style>
<body class="report">
<script id="report" type="application/json">{data}</script>
<script type="module">{script}</script>
"#
    );
    let path = match json_file.with_extension("html") {
        same if same == json_file => same.with_added_extension("html"),
        path => path,
    };
    fs::write(&path, page).map(|()| path)
}
