//! The loss that a relay judges, against what the network really loses.

use tickproof_delivery::relay::Stats;
use tickproof_sim::cases::passing::{Ways, cut};
use tickproof_sim::cases::targets::BUSY;
use tickproof_sim::cases::{Bottleneck, Crowd, Setup};
use tickproof_sim::judge::Waits;
use tickproof_sim::ms;
use tickproof_sim::net::{Link, Unit};

use crate::runs::judge;

const TWO_RELAYS: Setup = Setup { subscribers: 2000, relays: 2, ..Setup::USUAL };

/// The first relay's state in each tenth of so many seconds. Joiners come meanwhile, which makes loss count as load.
fn sample(crowd: &mut Crowd, seconds: usize) -> Vec<Stats> {
    let tenth = |_| {
        crowd.join(3, 100);
        crowd.world.relays[0].stats()
    };
    (0..10 * seconds).map(tenth).collect()
}

fn mean(samples: &[Stats], of: fn(&Stats) -> f64) -> f64 {
    samples.iter().map(of).sum::<f64>() / samples.len() as f64
}

/// After a cut, each of the subscribers' machines is busy for up to 3 s. Only the paths lose packets: 1% of marks.
#[test]
#[ignore = "sweep"]
fn machines_that_catch_up_one_after_another_are_no_loss() {
    const MACHINES: usize = 16;
    judge(&[TWO_RELAYS], |crowd, score| {
        let machine = Link::queueing(Unit::Packets, 6.0 * crowd.demand.packets / MACHINES as f64, ms(10_000));
        crowd.world.net.links = vec![machine; MACHINES];
        crowd.settled().for_each(|user| crowd.world.net.accesses[user].link = Some(user % MACHINES));
        crowd.set_cut(true, true);
        crowd.world.run(5000);
        crowd.set_cut(false, false);
        crowd.world.run(300);
        let start = crowd.world.now();
        (0..).zip(&mut crowd.world.net.links).for_each(|(number, link)| link.stall(ms(200 * number), start));
        let samples = sample(crowd, 10);
        assert!(crowd.world.net.links.iter().all(|link| link.dropped == 0));

        let worst = samples.windows(10).map(|second| mean(second, |it| it.link.loss)).fold(0.0, f64::max);
        score.at_most("loss judged in the worst second", worst, 0.1);
        score.at_most("seconds of merging", 10.0 * mean(&samples, |it| it.merging), 1.0);
        let afterwards = Waits::of(&crowd.world, start + ms(4000)..start + ms(9000), crowd.settled());
        score.few_late("share late afterwards", &afterwards);
    });
}

#[test]
#[ignore = "sweep"]
fn real_loss_is_judged_about_as_high_as_it_is() {
    const LOSS: f64 = 0.25;
    judge(&[TWO_RELAYS], |crowd, score| {
        crowd.world.net.lines.iter_mut().for_each(|line| line.impairment.loss = LOSS);
        let judged = mean(&sample(crowd, 5)[10..], |it| it.link.loss);
        score.at_most("error of the judged loss", (judged - LOSS).abs(), LOSS / 2.0);
        score.report("judged loss", judged);
    });
}

/// Its round trip grows to over a second, so confirmations come late.
#[test]
#[ignore = "sweep"]
fn the_losses_of_a_deep_queue_that_overflows_are_confirmed() {
    let setup =
        Setup { bottleneck: Bottleneck::Gateway(600), load: 0.85, relays: 3, subscribers: 3000, ..BUSY };
    judge(&[setup], |crowd, score| cut(crowd, 5000, Ways::Both).score(score, 20_000));
}
