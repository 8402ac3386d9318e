//! Separates the options of libpq that tokio-postgres rejects from a connection string.

use std::collections::HashMap;

use percent_encoding::percent_decode_str;

use crate::ConnectError;

/// The options that this crate interprets. The last four have no effect: the store always uses a primary,
/// stores no text, and uses neither compression nor GSSAPI.
const OWN_OPTIONS: [&str; 14] = [
    "sslmode",
    "sslrootcert",
    "sslcert",
    "sslkey",
    "sslcrl",
    "sslsni",
    "ssl_min_protocol_version",
    "ssl_max_protocol_version",
    "keepalives_count",
    "fallback_application_name",
    "target_session_attrs",
    "client_encoding",
    "sslcompression",
    "gssencmode",
];

/// The other options whose value may contain `@`.
const TEXT_OPTIONS: [&str; 6] =
    ["user", "password", "dbname", "options", "application_name", "host"];

pub(crate) type Options = HashMap<&'static str, String>;

/// Parses a connection string in URL or key-value form.
pub(crate) fn parse_url(url: &str) -> Result<(tokio_postgres::Config, Options), ConnectError> {
    let mut options = Options::new();
    let mut take_option = |key: &str, value: String| {
        let key = OWN_OPTIONS.into_iter().find(|option| *option == key);
        key.map(|key| options.insert(key, value)).is_some()
    };
    let remainder = if url.starts_with("postgres://") || url.starts_with("postgresql://") {
        // A password may contain a question mark.
        let (user, location) = url.split_at(url.find('@').unwrap_or(0));
        let (path, query) = location.split_once('?').unwrap_or((location, ""));
        let mut parameters = Vec::from_iter(query.split('&'));
        let is_unambiguous = |parameter: &&str| {
            let (key, _) = parameter.split_once('=').unwrap_or_default();
            !parameter.contains('@') || OWN_OPTIONS.contains(&key) || TEXT_OPTIONS.contains(&key)
        };
        // The rest of a password would become a host or an option, which errors quote.
        if path.matches('@').count() > 1 || !parameters.iter().all(is_unambiguous) {
            return Err(ConnectError::InvalidConfig(
                "expected one `@` in the URL, got several; write it as %40 in a name or password"
                    .into(),
            ));
        }
        parameters.retain(|parameter| {
            let (key, value) = parameter.split_once('=').unwrap_or_default();
            !take_option(key, percent_decode_str(value).decode_utf8_lossy().into())
        });
        format!("{user}{path}?{}", parameters.join("&"))
    } else {
        let (mut remainder, mut text) = (String::new(), url);
        while let Some((key, value, rest)) = split_parameter(text) {
            if !take_option(key, value) {
                remainder += &text[..text.len() - rest.len()];
            }
            text = rest;
        }
        remainder + text
    };
    options.retain(|_, value| !value.is_empty());
    let mut server: tokio_postgres::Config = remainder.parse()?;
    if let Some(text) = options.get("keepalives_count") {
        let message = || format!("keepalives_count is {text:?}, expected a number");
        let count = text.parse().map_err(|_| ConnectError::InvalidConfig(message()))?;
        // Zero selects the system's default.
        if count > 0 {
            server.keepalives_retries(count);
        }
    }
    Ok((server, options))
}

/// Returns the first key and unescaped value in `text`, and the text after them.
fn split_parameter(text: &str) -> Option<(&str, String, &str)> {
    let (key, text) = text.split_once('=')?;
    let quoted_text = text.trim_start().strip_prefix('\'');
    let (mut characters, mut value) =
        (quoted_text.unwrap_or(text.trim_start()).chars(), String::new());
    loop {
        match (characters.next(), quoted_text) {
            (Some('\\'), _) => value.extend(characters.next()),
            (Some('\''), Some(_)) | (None, None) => break,
            (Some(character), None) if character.is_whitespace() => break,
            (character, _) => value.push(character?),
        }
    }
    Some((key.trim(), value, characters.as_str()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unescaped_password_is_refused_without_being_quoted() {
        for password in ["a@secret", "a@b?secret=", "a@b/secret", "@secret"] {
            let error = parse_url(&format!("postgresql://u:{password}@h/d")).unwrap_err();
            assert!(error.to_string().contains("%40") && !format!("{error:?}").contains("secret"));
        }
        parse_url("postgresql://u:p@h/d?sslkey=/run/unit@a/key&application_name=a@b").unwrap();
    }

    #[test]
    fn both_forms_give_the_same_options_and_keep_the_password() {
        for url in [
            "postgresql://u:?sslmode=x%20'@h/d?sslmode=verify-ca&application_name=a&sslrootcert=/a%20b",
            r"sslmode = verify-ca password='?sslmode=x \'' sslrootcert='/a b' application_name=a",
            r"application_name=a sslrootcert=/a\ b password=?sslmode=x\ ' sslkey='' sslmode=verify-ca",
        ] {
            let (server, options) = parse_url(url).unwrap();
            assert_eq!(server.get_password(), Some(&b"?sslmode=x '"[..]), "{url}");
            assert_eq!(server.get_application_name(), Some("a"), "{url}");
            let expected = [("sslmode", "verify-ca".into()), ("sslrootcert", "/a b".into())];
            assert_eq!(options, Options::from(expected), "{url}");
        }
    }
}
