//! The formats of strings that can be followed, as regular expressions. Validation holds the rest, such
//! as which years have 29 February.

/// RFC 3339.
const DATE: &str =
    "[0-9]{4}-((0[1-9]|1[0-2])-(0[1-9]|[12][0-9])|(0[13-9]|1[0-2])-30|(0[13578]|1[02])-31)";
const CLOCK: &str = "([01][0-9]|2[0-3]):[0-5][0-9]";
const OCTET: &str = "(25[0-5]|2[0-4][0-9]|1[0-9]{2}|[1-9]?[0-9])";
const HEX: &str = "[0-9a-fA-F]";
const ALPHANUMERIC: &str = "[a-zA-Z0-9]";

/// What matches the whole of each string that has the format of this `name`.
pub(super) fn regex(name: &str) -> Option<String> {
    Some(match name {
        "date" => DATE.into(),
        "time" => time(),
        "date-time" => format!("{DATE}[tT]{}", time()),
        // Our own names. Only a tool that is not strict can have them.
        "local-time" => local_time(),
        "local-date-time" => format!("{DATE}([tT ]{})?", local_time()),
        "duration" => duration(),
        "email" => email(),
        "hostname" => dotted(&format!("{ALPHANUMERIC}([a-zA-Z0-9-]{{0,61}}{ALPHANUMERIC})?")),
        "ipv4" => ipv4(),
        "ipv6" => ipv6(),
        "uri" => uri(),
        "uuid" => [8, 4, 4, 4, 12].map(|count| format!("{HEX}{{{count}}}")).join("-"),
        _ => return None,
    })
}

fn dotted(part: &str) -> String {
    format!(r"{part}(\.{part})*")
}

/// With or without its seconds and its zone.
fn local_time() -> String {
    format!(r"{CLOCK}(:[0-5][0-9](\.[0-9]+)?)?([zZ]|[+-]{CLOCK})?")
}

fn time() -> String {
    format!(r"{CLOCK}:[0-5][0-9](\.[0-9]+)?([zZ]|[+-]{CLOCK})")
}

/// ISO 8601, as libraries write it: any unit may be left out, and it may have a sign and parts of a second.
pub(in crate::language) fn duration() -> String {
    let units = |[large, middle, small]: [&str; 3]| {
        let from_middle = format!("([0-9]+{middle}([0-9]+{small})?|[0-9]+{small})");
        format!("([0-9]+{large}{from_middle}?|{from_middle})")
    };
    let (days, hours) = (units(["Y", "M", "D"]), units(["H", "M", r"(\.[0-9]+)?S"]));
    format!("-?P({days}(T{hours})?|T{hours}|[0-9]+W)")
}

/// RFC 5321, with no quoted name.
fn email() -> String {
    let name = dotted("[a-zA-Z0-9!#$%&'*+/=?^_`{|}~-]+");
    let domain = dotted(&format!("{ALPHANUMERIC}([a-zA-Z0-9-]*{ALPHANUMERIC})?"));
    format!(r"{name}@({domain}|\[{}\])", ipv4())
}

fn ipv4() -> String {
    format!(r"{OCTET}(\.{OCTET}){{3}}")
}

/// RFC 3986, section 3.2.2.
fn ipv6() -> String {
    let group = format!("{HEX}{{1,4}}");
    let last = |groups: usize| match groups {
        0 => String::new(),
        1 => group.clone(),
        _ => format!("({group}:){{{}}}({group}:{group}|{})", groups - 2, ipv4()),
    };
    let mut forms = vec![last(8), format!("::{}", last(7))];
    for after in 0..7 {
        forms.push(format!("(({group}:){{0,{}}}{group})?::{}", 6 - after, last(after)));
    }
    format!("({})", forms.join("|"))
}

/// RFC 3986, section 3.
fn uri() -> String {
    let letter = |more: &str| format!("([a-zA-Z0-9._~!$&'()*+,;={more}-]|%{HEX}{{2}})");
    let host = format!(r"(\[{}\]|{}*)", ipv6(), letter(""));
    let authority = format!("({}*@)?{host}(:[0-9]*)?", letter(":"));
    let (segment, path, query) = (letter(":@"), letter(":@/"), letter(":@/?"));
    let place = format!("(//{authority}(/{path}*)?|/?({segment}{path}*)?)");
    format!(r"[a-zA-Z][a-zA-Z0-9+.-]*:{place}(\?{query}*)?(#{query}*)?")
}
