//! The promises, checked against the oracle and true time.

use super::{Network, Taken, end_of, ms};

impl Network {
    /// No result is wrong, skipped, repeated or falsely fresh, no silence goes unmarked, and no honest relay is called a liar.
    #[track_caller]
    pub fn assert_safe(&self) {
        for (number, user) in self.users.iter().enumerate() {
            for (id, query) in user.queries.iter().enumerate() {
                let (results, step) = (user.results(id as u32), self.exchange.oracle.step(query).unwrap());
                let answers: Vec<_> = results.iter().map(|taken| taken.answer.clone()).collect();
                self.exchange.oracle.assert_exact(query, &answers);
                for pair in results.windows(2) {
                    assert_eq!(pair[1].epoch().0, pair[0].epoch().0 + step, "subscriber {number}: {query}");
                }
                let (stales, limit) = (user.stales(id as u32), ms(2000).max(ms(100 * step + 1000)));
                for pair in results.windows(2).filter(|pair| user.attentive && pair[0].fresh) {
                    let span = pair[0].at..=end_of(pair[0].epoch()) + limit;
                    let marked = span.contains(&pair[1].at) || stales.iter().any(|at| span.contains(at));
                    assert!(
                        marked,
                        "subscriber {number} was not told that {query} was stale by {:?}",
                        span.end()
                    );
                }
                let falsely_fresh = results.iter().find(|taken| taken.fresh && taken.wait() > ms(2000));
                assert!(falsely_fresh.is_none(), "subscriber {number}: {falsely_fresh:?}");
            }
            for (relay, rejection) in user.rejections() {
                let lied = self.relays[relay].counts.lies > 0 || self.relays[relay].conduct.swaps_nonces;
                assert!(lied, "honest relay {relay}: {rejection}");
            }
        }
    }

    /// A query has had every result up to a quarter of a second ago, and the last of them fresh.
    #[track_caller]
    pub fn assert_current(&self, user: usize, id: u32) {
        let query = self.users[user].queries[id as usize];
        let step = ms(100) * self.exchange.oracle.step(query).unwrap() as u32;
        let last = self.users[user].results(id).pop();
        let is_current = |last: Taken| last.fresh && end_of(last.epoch()) + step + ms(250) >= self.now();
        assert!(
            last.is_some_and(is_current),
            "at {:?}, subscriber {user} has {last:?} for {query}",
            self.now()
        );
    }

    /// All is safe, and every query is current.
    #[track_caller]
    pub fn assert_well(&self) {
        self.assert_safe();
        for (number, user) in self.users.iter().enumerate() {
            (0..user.queries.len() as u32).for_each(|id| self.assert_current(number, id));
        }
    }
}
