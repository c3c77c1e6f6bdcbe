//! Shows a token to the relays of a closed feed, and has the driver renew it.
//!
//! A subscriber needs no wall clock, since home says when its token is ending. Until some relay has asked for
//! one, it sends just what it sends on an open feed. See `docs/tokens.md`.

use std::time::Duration;

use tickproof_core::{NEVER, Nanos, QueryId, Refusal, SECOND, SecretKey, nanos};
use tickproof_protocol::{
    Allowance, COOKIE_LIFE, Challenge, Cookie, MAX_TOKEN_BYTES, Request, Show, Tag, TokenBucket,
};

use super::Subscriber;
use super::receive::Origin;
use super::state::{AtHome, Offered, Role};
use super::transport::Transport;

/// The least time between requests for a token, however often relays ask.
const FETCH_EVERY: Nanos = 3 * SECOND;
/// What one relay can have a subscriber sign.
const SHOWS: Allowance = Allowance { per_second: 0.5, burst: 6.0 };
/// How every token starts, since that is a JSON object in base64.
const TOKEN_START: &str = "eyJ";

pub(super) struct Holder {
    key: SecretKey,
    token: Option<Box<str>>,
    /// Why the last fetch has brought none.
    failure: Option<String>,
    fetch: Fetch,
    /// Whether any relay has asked for a token.
    is_asked: bool,
    /// If relays have refused since one last served, whether the token has been fetched anew for that.
    is_renewed: Option<bool>,
    cookies: Vec<Signable>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fetch {
    Wanted,
    Running,
    EndedAt(Nanos),
}

/// The last cookie from one contact by one transport.
struct Signable {
    to: (Tag, Transport),
    cookie: Cookie,
    came_at: Nanos,
    is_signed: bool,
    /// Whether the relay has dropped the Wants before it.
    has_dropped: bool,
    shows: TokenBucket,
}

impl Holder {
    /// Says whether a token is on its way. If not, one has just been fetched.
    fn renew(&mut self, now: Nanos) -> bool {
        if matches!(self.fetch, Fetch::EndedAt(at) if now - at >= FETCH_EVERY) {
            self.fetch = Fetch::Wanted;
        }
        !matches!(self.fetch, Fetch::EndedAt(_))
    }
}

/// A token's `max_queries`. It is the only claim that a subscriber reads, which does not repay a browser a parser.
fn max_queries(token: &str) -> Option<usize> {
    const DIGITS: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    let (mut claims, mut bits, mut count) = (String::new(), 0u32, 0);
    for digit in token.split('.').nth(1)?.chars() {
        (bits, count) = (bits << 6 | DIGITS.find(digit)? as u32, count + 6);
        if count >= 8 {
            count -= 8;
            claims.push(char::from((bits >> count) as u8));
        }
    }
    let value = claims.split_once("\"max_queries\"")?.1.trim_start().strip_prefix(':')?;
    value.split([',', '}']).next()?.trim().parse().ok()
}

/// Text from a relay or an application, without any token.
pub(super) fn without_tokens(text: &str) -> String {
    let is_in_token = |it: char| it.is_ascii_alphanumeric() || matches!(it, '-' | '_' | '.');
    let mut pieces = text.split(TOKEN_START);
    let first = pieces.next().unwrap_or_default().to_owned();
    pieces.fold(first, |mut kept, piece| {
        if !kept.ends_with('…') {
            kept.push('…');
        }
        kept + piece.trim_start_matches(is_in_token)
    })
}

impl Subscriber {
    /// Lets it show tokens that name this key. The driver must then heed [`Self::poll_token`].
    pub fn hold_key(&mut self, key: SecretKey) {
        let (token, failure, is_asked, is_renewed, cookies) = Default::default();
        self.holder = Some(Box::new(Holder {
            key,
            token,
            failure,
            fetch: Fetch::Wanted,
            is_asked,
            is_renewed,
            cookies,
        }));
    }

    /// Whether the driver should now fetch a token. It must then call [`Self::handle_token`], once.
    pub fn poll_token(&mut self) -> bool {
        let holder = self.holder.as_mut().filter(|holder| holder.fetch == Fetch::Wanted);
        holder.map(|holder| holder.fetch = Fetch::Running).is_some()
    }

    /// Takes the token that was fetched, or why there is none. The last one is then kept.
    pub fn handle_token(&mut self, fetched: Result<&str, &str>, now: Duration) {
        let (Some(holder), now) = (&mut self.holder, nanos(now)) else { return };
        let fetched =
            fetched.map(|it| it.trim_start_matches('\u{feff}').trim()).and_then(|token| match token {
                _ if !token.starts_with(TOKEN_START) => Err("what was fetched is no token"),
                _ if token.len() > MAX_TOKEN_BYTES => Err("the token is longer than 1,024 bytes"),
                _ => Ok(token),
            });
        (holder.fetch, holder.failure) = (Fetch::EndedAt(now), fetched.err().map(without_tokens));
        holder.is_renewed = holder.is_renewed.and(Some(true));
        if let Some(token) = fetched.ok().filter(|token| holder.token.as_deref() != Some(token)) {
            holder.token = Some(token.into());
            holder.cookies.iter_mut().for_each(|signable| signable.is_signed = false);
        }
        for contact in 0..self.contacts.len() {
            for transport in [Transport::Datagrams, Transport::Stream] {
                if !matches!(self.contacts[contact].role, Role::Scout | Role::Dismissed) {
                    self.show(contact, transport, now);
                }
            }
        }
        if self.wake_at < NEVER {
            self.follow_up(now);
        }
    }

    pub(super) fn read_challenge(&mut self, origin: Origin, challenge: Challenge, now: Nanos) {
        let Challenge { cookie, has_dropped } = challenge;
        let Some(holder) = &mut self.holder else {
            // A lease from before the feed was closed is served for a while yet.
            if has_dropped {
                let reason = "this feed is closed, and this client has no token";
                self.read_refusal(origin, None, Refusal::Unauthorized, reason, now);
            }
            return;
        };
        holder.is_asked = true;
        if !has_dropped || holder.token.is_none() {
            holder.renew(now);
        }
        if let Some(signable) = self.keep_cookie(origin.contact, origin.transport, cookie, now) {
            signable.has_dropped = has_dropped;
        }
        self.show(origin.contact, origin.transport, now);
    }

    /// Keeps a cookie to sign, if the feed is known to be closed.
    pub(super) fn note_cookie(&mut self, contact: usize, transport: Transport, cookie: Cookie, now: Nanos) {
        self.keep_cookie(contact, transport, cookie, now);
    }

    fn keep_cookie(
        &mut self,
        contact: usize,
        transport: Transport,
        cookie: Cookie,
        now: Nanos,
    ) -> Option<&mut Signable> {
        let (holder, to) =
            (self.holder.as_mut().filter(|it| it.is_asked)?, (self.contacts[contact].link.tag(), transport));
        let shows = holder.cookies.iter().find(|it| it.to == to).map(|it| it.shows).unwrap_or_default();
        holder
            .cookies
            .retain(|it| it.to != to && self.contacts.iter().any(|contact| contact.link.has_tag(it.to.0)));
        holder.cookies.push(Signable {
            to,
            cookie,
            came_at: now,
            is_signed: false,
            has_dropped: false,
            shows,
        });
        holder.cookies.last_mut()
    }

    /// Answers a contact's last cookie, unless that has been done with this token, and repeats what the relay has dropped.
    pub(super) fn show(&mut self, index: usize, transport: Transport, now: Nanos) {
        let (Some(holder), contact) = (&mut self.holder, &mut self.contacts[index]) else { return };
        let is_open = |it: &&mut Signable| {
            it.to == (contact.link.tag(), transport) && !it.is_signed && now - it.came_at < COOKIE_LIFE
        };
        let Some(signable) = holder.cookies.iter_mut().find(is_open) else { return };
        let Some(token) = &holder.token else {
            if let (Some(failure), Fetch::EndedAt(_)) = (&holder.failure, holder.fetch)
                && std::mem::take(&mut signable.has_dropped)
            {
                let reason = format!("this feed is closed, and this client has no token: {failure}");
                let origin = Origin { contact: index, transport, was_repaired: false };
                self.read_refusal(origin, None, Refusal::Unauthorized, &reason, now);
            }
            return;
        };
        if !signable.shows.try_spend(SHOWS, 1.0, now) {
            return;
        }
        let (cookie, feed) = (signable.cookie, self.verifier.keyring().feed());
        let show = Request::Show(Show::sign(token, &holder.key, feed, contact.relay(), cookie));
        contact.link.tell(transport, &show, &mut self.outbox);
        signable.is_signed = true;
        if std::mem::take(&mut signable.has_dropped) && !contact.role.is_only_pinged() {
            self.repeat_wants(index, transport, cookie, now);
        }
    }

    /// They earn the relay no more time, so it gains nothing by asking.
    fn repeat_wants(&mut self, index: usize, transport: Transport, cookie: Cookie, now: Nanos) {
        let contact = &mut self.contacts[index];
        if matches!(contact.offered, Offered::With(_)) {
            contact.offered = Offered::Nothing;
        }
        match transport {
            Transport::Datagrams => self.send_want(index, Some(cookie), now),
            Transport::Stream if !contact.link.has_stream() => {}
            Transport::Stream if contact.role == Role::Home => {
                let asked = self.queries.iter().filter(|it| it.at_home == AtHome::Asked(Transport::Stream));
                let ids = Vec::from_iter(asked.map(|query| query.id));
                self.nonces.hurry(now);
                self.write_wants(index, Vec::new(), &ids, now);
            }
            Transport::Stream => self.ask_by_stream(index, now),
        }
    }

    /// What a refusal counts as. One of the token ends no query before a new token has been tried.
    pub(super) fn weigh(&mut self, query: Option<QueryId>, refusal: Refusal, now: Nanos) -> Refusal {
        let Some(holder) = self.holder.as_mut().filter(|_| (query, refusal) == (None, Refusal::Unauthorized))
        else {
            return refusal;
        };
        let is_coming = holder.renew(now);
        if *holder.is_renewed.get_or_insert(!is_coming) { refusal } else { Refusal::Busy }
    }

    /// Whether its own token bears out the refusal of this query. Any other relay would take that one alone, become home, and
    /// refuse another.
    pub(super) fn has_too_many(&self, query: QueryId, refusal: Refusal) -> bool {
        let most = || max_queries(self.holder.as_ref()?.token.as_ref()?);
        refusal == Refusal::Unauthorized
            && !query.is_check()
            && most().is_some_and(|most| self.queries.iter().filter(|it| !it.id.is_check()).count() > most)
    }

    /// Call when home has served, and for a new query.
    #[inline]
    pub(super) fn trust_token(&mut self) {
        self.holder.iter_mut().for_each(|holder| holder.is_renewed = None);
    }
}

#[test]
fn the_limit_is_read_however_the_claims_are_laid_out() {
    for (claims, most) in [
        // {"sub":"?>é","max_queries":12}
        ("eyJzdWIiOiI_PsOpIiwibWF4X3F1ZXJpZXMiOjEyfQ", Some(12)),
        // { "max_queries" : 3 , "sub": "a" }
        ("eyAibWF4X3F1ZXJpZXMiIDogMyAsICJzdWIiOiAiYSIgfQ", Some(3)),
        // {"sub":"\"max_queries\":1,","max_queries":null}
        ("eyJzdWIiOiJcIm1heF9xdWVyaWVzXCI6MSwiLCJtYXhfcXVlcmllcyI6bnVsbH0", None),
    ] {
        assert_eq!(max_queries(&format!("eyJ.{claims}.x")), most);
    }
}
