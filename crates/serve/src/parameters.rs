//! The part of a URL after its `?`.

use std::borrow::Cow;
use std::collections::BTreeMap;

use crate::failure::Failure;

pub(crate) struct Parameters<'a>(BTreeMap<Cow<'a, str>, Cow<'a, str>>);

impl<'a> Parameters<'a> {
    /// Refuses a name that is not `known`, or that comes twice, since ignoring it would answer another question.
    pub fn parse(text: Option<&'a str>, known: &[&str]) -> Result<Self, Failure> {
        let mut values = BTreeMap::new();
        for (name, value) in form_urlencoded::parse(text.unwrap_or_default().as_bytes()) {
            if !known.contains(&&*name) {
                return Err(Failure::bad(format!(
                    "unknown parameter {name:?}; expected {}",
                    known.join(", ")
                )));
            } else if value.contains(char::REPLACEMENT_CHARACTER) {
                return Err(Failure::bad(format!("{name} is not UTF-8")));
            } else if values.insert(name.clone(), value).is_some() {
                return Err(Failure::bad(format!("{name} is given twice")));
            }
        }
        Ok(Self(values))
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(|value| &**value)
    }

    pub fn query(&self) -> Result<&str, Failure> {
        self.get("q")
            .ok_or_else(|| Failure::bad("give the query as q, as in ?q=SELECT+count+FROM+trades+WINDOW+1m"))
    }
}
