//! A node's configuration: one TOML file, and the environment on top of it.
//!
//! `CUSTODY_<FIELD>` overrides a field, with `__` between the levels of a nested one:
//! `CUSTODY_TIMEOUTS__LEADER_MS=500`. A variable that names no field, such as `CUSTODY_LOG`, is left alone.

use std::path::{Path, PathBuf};

use serde::de::{self, DeserializeOwned, Visitor};
use toml::{Table, Value};

/// Why a configuration could not be loaded.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", file.display())]
pub struct Error {
    file: PathBuf,
    problem: String,
}

/// Reads `file` and applies the environment's overrides.
pub fn load<T: DeserializeOwned>(file: impl AsRef<Path>) -> Result<T, Error> {
    let file = file.as_ref();
    let variables = std::env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)));
    std::fs::read_to_string(file)
        .map_err(|error| error.to_string())
        .and_then(|text| parse(&text, variables))
        .map_err(|problem| Error { file: file.into(), problem: problem.trim().replace('\n', "; ") })
}

/// Resolves a path that was found in the configuration `file`: a relative one starts at that file's folder.
pub fn resolve(file: impl AsRef<Path>, path: impl AsRef<Path>) -> PathBuf {
    file.as_ref().parent().unwrap_or(Path::new("")).join(path)
}

/// One `CUSTODY_*` variable that names a field.
struct Override {
    variable: String,
    /// The dotted path, as errors name it.
    field: String,
    text: String,
    /// `1234` may be a number or a password, and only the field's type can tell.
    as_string: bool,
}

/// Each override is first tried as a TOML value, and again as a string if its field does not take that.
fn parse<T: DeserializeOwned>(
    text: &str,
    variables: impl Iterator<Item = (String, String)>,
) -> Result<T, String> {
    crate::logins::note_toml(text);
    let mut table: Table = text.parse().map_err(|error: toml::de::Error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        format!("line {}: {}", before.filter(|&byte| byte == b'\n').count() + 1, error.message())
    })?;
    let mut overrides: Vec<_> = variables.filter_map(Override::of::<T>).collect();
    loop {
        overrides.iter().try_for_each(|change| change.apply(&mut table))?;
        let error = match serde_path_to_error::deserialize(Value::Table(table.clone())) {
            Ok(config) => return Ok(config),
            Err(error) => error,
        };
        let (field, problem) = (error.path().to_string(), error.inner().message());
        match overrides.iter_mut().find(|change| change.field == field) {
            Some(change) if !change.as_string => change.as_string = true,
            Some(change) => return Err(format!("`{field}` (set by {}): {problem}", change.variable)),
            None if field == "." => return Err(problem.into()),
            None => return Err(format!("`{field}`: {problem}")),
        }
    }
}

impl Override {
    fn of<T: DeserializeOwned>((variable, text): (String, String)) -> Option<Self> {
        let field = variable.strip_prefix("CUSTODY_")?.to_lowercase().replace("__", ".");
        let outermost = field.split('.').next()?;
        let known = field_names::<T>().is_none_or(|names| names.contains(&outermost));
        known.then_some(Self { variable, field, text, as_string: false })
    }

    fn apply(&self, mut table: &mut Table) -> Result<(), String> {
        let (parents, leaf) = self.field.rsplit_once('.').unwrap_or(("", &self.field));
        for parent in parents.split_terminator('.') {
            let value = table.entry(parent).or_insert_with(|| Table::new().into());
            table = value.as_table_mut().ok_or(format!("{}: `{parent}` is not a table", self.variable))?;
        }
        let literal = self.text.parse().ok().filter(|_| !self.as_string);
        table.insert(leaf.into(), literal.unwrap_or_else(|| Value::String(self.text.clone())));
        Ok(())
    }
}

/// The fields that `T` asks its deserialiser for, or `None` if it takes any (as with `#[serde(flatten)]`).
fn field_names<T: DeserializeOwned>() -> Option<&'static [&'static str]> {
    struct Listener<'a>(&'a mut Option<&'static [&'static str]>);

    impl<'de> de::Deserializer<'de> for Listener<'_> {
        type Error = de::value::Error;

        fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
            Err(de::Error::custom("only listening"))
        }

        fn deserialize_struct<V: Visitor<'de>>(
            self,
            _: &'static str,
            fields: &'static [&'static str],
            visitor: V,
        ) -> Result<V::Value, Self::Error> {
            *self.0 = Some(fields);
            self.deserialize_any(visitor)
        }

        serde::forward_to_deserialize_any! {
            bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct
            newtype_struct seq tuple tuple_struct map enum identifier ignored_any
        }
    }

    let mut names = None;
    let _ = T::deserialize(Listener(&mut names));
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Node {
        password: String,
        limits: Limits,
    }

    #[derive(Debug, serde::Deserialize)]
    struct Limits {
        peers: u16,
    }

    const FILE: &str = "password = 'a'\n[limits]\npeers = 1\n";

    fn node(text: &str, variables: &[(&str, &str)]) -> Result<Node, String> {
        parse(text, variables.iter().map(|&(name, value)| (name.into(), value.into())))
    }

    #[test]
    fn the_environment_overrides_by_the_fields_type_and_strangers_are_ignored() {
        let variables = [("CUSTODY_PASSWORD", "1234"), ("CUSTODY_LIMITS__PEERS", "7"), ("CUSTODY_LOG", "x")];
        let node = node(FILE, &variables).unwrap();
        assert_eq!((node.password.as_str(), node.limits.peers), ("1234", 7));
    }

    #[test]
    fn errors_name_the_field_the_variable_or_the_line() {
        assert!(node(&FILE.replace('1', "-1"), &[]).unwrap_err().starts_with("`limits.peers`"));
        assert!(node("password = 'a'", &[]).unwrap_err().contains("`limits`"));
        assert!(node("\npassword = ", &[]).unwrap_err().starts_with("line 2"));
        let error = node(FILE, &[("CUSTODY_LIMITS__PEERS", "many")]).unwrap_err();
        assert!(error.contains("CUSTODY_LIMITS__PEERS"), "{error}");
    }

    #[test]
    fn relative_paths_start_at_the_files_folder() {
        assert_eq!(resolve("s1/config.toml", "data"), Path::new("s1/data"));
        assert_eq!(resolve("s1/config.toml", "/data"), Path::new("/data"));
    }
}
