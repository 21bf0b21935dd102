//! What a user calls a model on the hub, and which of a repository's files that means.

use std::fmt;

use anyhow::{Result, anyhow, bail, ensure};

use super::{INDEX, Listed, WEIGHTS};

const HOSTS: [&str; 2] = ["hf.co/", "huggingface.co/"];
const MAIN: &str = "main";
/// How an address has a slash within a revision.
const SLASH: &str = "%2F";
/// All that is read of a folder, beside its weights.
const SETTINGS: [&str; 10] = [
    "config.json",
    "generation_config.json",
    "tokenizer.json",
    "tokenizer_config.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.jinja",
    "additional_chat_templates/tool_use.jinja",
    "chat_template.json",
    INDEX,
];

#[derive(Debug, PartialEq)]
pub struct HubName {
    /// `ORG/NAME`.
    pub repository: String,
    /// A GGUF file's path there, or its type, such as `Q8_0`.
    pub file: Option<String>,
    /// A branch, a tag or a commit.
    pub revision: String,
}

impl HubName {
    /// None if `text` is no name on the hub. The address of a model's page, or of a file's, will do.
    pub fn parse(text: &str) -> Option<Result<Self>> {
        let text = text.trim().trim_start_matches("https://");
        let rest = HOSTS.iter().find_map(|host| text.strip_prefix(host))?;
        let rest = rest.split('?').next()?.trim_end_matches('/');
        let (repository, revision, file) = match Vec::from_iter(rest.splitn(5, '/'))[..] {
            [org, name, "tree", revision] => (format!("{org}/{name}"), revision, None),
            [org, name, "blob" | "resolve", revision, file] => {
                (format!("{org}/{name}"), revision, Some(file))
            }
            _ => {
                let (rest, file) =
                    rest.split_once(':').map_or((rest, None), |it| (it.0, Some(it.1)));
                let (repository, revision) = rest.split_once('@').unwrap_or((rest, MAIN));
                (repository.into(), revision, file)
            }
        };
        let revision = revision.replace(SLASH, "/");
        let are_plain = [&*repository, &revision].into_iter().chain(file).all(is_plain);
        if repository.split('/').count() != 2 || !are_plain {
            let forms = "hf.co/ORG/NAME, which @REVISION and then :FILE may follow";
            return Some(Err(anyhow!("`{text}` must be {forms}")));
        }
        Some(Ok(Self { repository, file: file.map(Into::into), revision }))
    }

    /// The revision, as one part of an address.
    pub fn escaped_revision(&self) -> String {
        self.revision.replace('/', SLASH)
    }

    /// Its folder in the cache. Each revision has its own.
    pub fn folder(&self) -> String {
        match &*self.revision {
            MAIN => self.repository.clone(),
            _ => format!("{}@{}", self.repository, self.escaped_revision()),
        }
    }

    /// Which of a repository's `files` make up the model, but for those that an index names.
    pub fn choose<'a>(&self, files: &'a [Listed]) -> Result<Vec<&'a Listed>> {
        let files = files.iter().filter(|it| is_plain(&it.path));
        let ggufs = files.clone().filter(|it| is_gguf(&it.path));
        let mut offered = Vec::from_iter(ggufs.clone().map(|it| stem_of(&it.path)));
        offered.dedup();
        let offer = || match offered.is_empty() {
            true => "it has no GGUF file".to_owned(),
            false => format!("after a colon, name one of: {}", offered.join(", ")),
        };
        let Some(wanted) = self.file.as_deref().map(stem_of) else {
            let has_weights = files.clone().any(|it| it.path == WEIGHTS || it.path == INDEX);
            ensure!(has_weights, "it has no {WEIGHTS}; {}", offer());
            let is_read = |it: &&Listed| SETTINGS.contains(&&*it.path) || it.path == WEIGHTS;
            return Ok(files.filter(is_read).collect());
        };
        let has_type = |stem: &&&str| {
            stem.rsplit(['-', '.']).next().is_some_and(|it| it.eq_ignore_ascii_case(wanted))
        };
        let stem = match Vec::from_iter(offered.iter().filter(has_type))[..] {
            _ if offered.contains(&wanted) => wanted,
            [only] => only,
            _ => bail!("`{wanted}` is not one of its files; {}", offer()),
        };
        Ok(ggufs.filter(|it| stem_of(&it.path) == stem).collect())
    }
}

impl fmt::Display for HubName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "hf.co/{}", self.folder())
    }
}

/// Whether `path` goes only downwards, and needs no escaping in an address.
pub fn is_plain(path: &str) -> bool {
    path.split('/').all(|part| {
        !part.is_empty()
            && !part.starts_with('.')
            && part.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
    })
}

pub fn is_gguf(path: &str) -> bool {
    path.ends_with(".gguf")
}

/// What all parts of `NAME-00001-of-00003.gguf` have in common.
pub fn stem_of(path: &str) -> &str {
    let stem = path.trim_end_matches(".gguf");
    let is_number = |it: &str| it.len() == 5 && it.bytes().all(|it| it.is_ascii_digit());
    match Vec::from_iter(stem.rsplitn(4, '-'))[..] {
        [count, "of", number, name] if is_number(count) && is_number(number) => name,
        _ => stem,
    }
}

#[cfg(test)]
mod tests {
    use std::path::{Component, Path};

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn chosen(name: &str, paths: &[&str]) -> Result<Vec<String>> {
        let listed =
            |path: &&str| Listed { path: (*path).into(), size: 1, oid: "".into(), lfs: None };
        let files = Vec::from_iter(paths.iter().map(listed));
        Ok(HubName::parse(name)
            .unwrap()?
            .choose(&files)?
            .iter()
            .map(|it| it.path.clone())
            .collect())
    }

    #[test]
    fn a_pasted_address_is_as_good_as_a_name() {
        let parse = |text| HubName::parse(text).unwrap().unwrap();
        assert_eq!(parse("https://huggingface.co/a/b-1.7B/tree/main"), parse("hf.co/a/b-1.7B"));
        let pasted = "https://huggingface.co/a/b/resolve/main/c.gguf?download=true";
        assert_eq!(parse(pasted), parse("hf.co/a/b:c.gguf"));
        assert_eq!(parse("https://huggingface.co/a/b/tree/v1.0"), parse("hf.co/a/b@v1.0"));
        let pasted = "https://huggingface.co/a/b/blob/refs%2Fpr%2F7/big/c.gguf";
        assert_eq!(parse(pasted), parse("hf.co/a/b@refs/pr/7:big/c.gguf"));
        assert_ne!(parse("hf.co/a/b@v1.0").folder(), parse("hf.co/a/b").folder());
        assert!(HubName::parse("models/hf.co/a").is_none());
    }

    #[test]
    fn only_the_files_of_the_model_are_chosen() {
        let parts = ["big/m-Q8_0-00001-of-00002.gguf", "big/m-Q8_0-00002-of-00002.gguf"];
        let files = [parts[0], parts[1], "m-BF16.gguf", "m.F16.gguf"];
        assert_eq!(chosen("hf.co/a/b:q8_0", &files).unwrap(), parts);
        assert_eq!(chosen(&format!("hf.co/a/b:{}", parts[1]), &files).unwrap(), parts);
        assert_eq!(chosen("hf.co/a/b:F16", &files).unwrap(), ["m.F16.gguf"]);
        for name in ["hf.co/a/b", "hf.co/a/b:Q4_0"] {
            assert!(chosen(name, &files).unwrap_err().to_string().contains("m-BF16, m.F16"));
        }
        let files = ["config.json", "consolidated.safetensors", WEIGHTS, "onnx/model.onnx"];
        assert_eq!(chosen("hf.co/a/b", &files).unwrap(), ["config.json", WEIGHTS]);
    }

    #[test]
    fn no_name_leads_out_of_its_folder() {
        let pieces =
            ["a", "b", "/", "/", ":", ".", "..", "\\", "?", "%2e", "é", "/blob/main/", "@"];
        let (mut rng, mut taken) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let length = rng.random_range(0..9);
            let text: String =
                (0..length).map(|_| pieces[rng.random_range(..pieces.len())]).collect();
            let Some(Ok(name)) = HubName::parse(&format!("hf.co/{text}")) else { continue };
            let path = Path::new(&name.folder()).join(name.file.unwrap_or_default());
            assert!(path.components().all(|it| matches!(it, Component::Normal(_))), "{text}");
            taken += 1;
        }
        assert!(taken > 50);
    }
}
