//! The one rule for whether the log may serve, given all that voters and witnesses have said.
//!
//! Every vote, commit and receipt is on a majority of the voters. So a majority that is proven to have forgotten nothing
//! knows of them all. Short of that, any disk that answers may be old, and a silent one may be the last that is not.
//! Every voter must then answer, which outlasts any minority of old disks. No witness can stand in for a voter, since only
//! voters store a receipt before it is given.
//!
//! If most disks are suspect, even that is not enough. Every witness must then answer, and the log begins a new branch,
//! because the newest receipts may be on no witness's disk.

use crate::{Evidence, majority, planted};

/// Why a node that does not vote holds the log back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witness {
    /// It is silent, but others have answered for all that it holds.
    Spare,
    /// It is silent, and none has.
    Needed,
    /// It has seen more than the voters have, or would know if they lacked something that is likely to be gone.
    Ahead,
}

/// Why receipts may be missing. The lesser comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Risk {
    /// Most voters' disks are suspect.
    Copies,
    /// The operator has excused a voter, or a witness that is ahead.
    Excused,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict<N> {
    Serve,
    /// Serve after a reorg, so that clients hear that receipts may be gone.
    NewBranch(Risk),
    /// For each of these, until it answers or is excused.
    Wait(Vec<N>),
}

impl<N: Ord> Verdict<N> {
    /// For a log that needs both, as one with an open stream does.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Wait(mut these), Self::Wait(those)) => {
                these.extend(those);
                these.sort();
                these.dedup();
                Self::Wait(these)
            }
            (Self::Wait(these), _) | (_, Self::Wait(these)) => Self::Wait(these),
            (Self::NewBranch(this), Self::NewBranch(that)) => Self::NewBranch(this.max(that)),
            (Self::Serve, verdict) | (verdict, Self::Serve) => verdict,
        }
    }
}

/// `N` names a node. Whoever asks must go on from the furthest of the voters that answered.
#[derive(Clone, Debug)]
pub struct Inquiry<N> {
    /// Every voter, with what it has shown, or `None` if it is silent.
    pub voters: Vec<(N, Option<Evidence>)>,
    /// Those that have answered and are not ahead are left out.
    pub witnesses: Vec<(N, Witness)>,
}

impl<N: Clone> Inquiry<N> {
    pub fn of_voters(voters: impl IntoIterator<Item = (N, Option<Evidence>)>) -> Self {
        Self { voters: voters.into_iter().collect(), witnesses: Vec::new() }
    }

    fn is_majority(&self, counts: impl Fn(Evidence) -> bool) -> bool {
        let counted = self.voters.iter().filter(|(_, shown)| shown.is_some_and(&counts)).count();
        counted + usize::from(planted!(SmallSurvey)) >= majority(self.voters.len())
    }

    /// Whether the voters that answered know of everything, however many of the others' disks are old.
    pub fn is_proven(&self) -> bool {
        self.is_majority(|it| {
            it == Evidence::Proven || it == Evidence::Original && planted!(TrustedOriginals)
        })
    }

    /// With less, no excuse helps.
    pub fn has_quorum(&self) -> bool {
        self.is_majority(|_| true)
    }

    /// The voters that it must hear from.
    fn silent(&self) -> impl Iterator<Item = &N> {
        let is_proven = self.is_proven();
        self.voters.iter().filter(move |(_, shown)| shown.is_none() && !is_proven).map(|(name, _)| name)
    }

    /// Whether the voters alone hold the log back.
    pub fn lacks_voters(&self, is_excused: impl Fn(&N) -> bool) -> bool {
        !self.has_quorum() || !self.silent().all(is_excused)
    }

    pub fn verdict(&self, is_excused: impl Fn(&N) -> bool) -> Verdict<N> {
        let is_whole = self.silent().next().is_none();
        let is_intact = is_whole && !self.is_majority(|it| it == Evidence::Suspect);
        let voters = self.silent().filter(|name| !self.has_quorum() || !is_excused(name));
        let witnesses = self.witnesses.iter().filter(|(_, it)| *it != Witness::Spare || !is_intact);
        let witnesses = witnesses.map(|(name, _)| name).filter(|name| !is_excused(name));
        let awaited = Vec::from_iter(voters.chain(witnesses).cloned());
        if !awaited.is_empty() {
            Verdict::Wait(awaited)
        } else if !is_whole || self.witnesses.iter().any(|(_, it)| *it == Witness::Ahead) {
            Verdict::NewBranch(Risk::Excused)
        } else if !is_intact {
            Verdict::NewBranch(Risk::Copies)
        } else {
            Verdict::Serve
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Evidence::*, *};

    /// What a voter shows, and whether it has in truth forgotten a receipt.
    const DISKS: [(Option<Evidence>, bool); 7] = [
        (None, false),
        (None, true),
        (Some(Proven), false),
        (Some(Original), false),
        (Some(Original), true),
        (Some(Suspect), false),
        (Some(Suspect), true),
    ];
    const WITNESS: usize = 5;

    /// Every mix of disks among one to five voters, with each kind of witness.
    fn explore(check: impl Fn(&Inquiry<usize>, &[bool])) {
        for voters in 1..=5 {
            for mix in 0..DISKS.len().pow(voters) {
                let disks = (0..voters).map(|id| DISKS[mix / DISKS.len().pow(id) % DISKS.len()]);
                let (shown, has_forgotten): (Vec<_>, Vec<_>) = disks.unzip();
                let mut inquiry = Inquiry::of_voters(shown.into_iter().enumerate());
                for witness in [None, Some(Witness::Spare), Some(Witness::Needed), Some(Witness::Ahead)] {
                    inquiry.witnesses = Vec::from_iter(witness.map(|it| (WITNESS, it)));
                    check(&inquiry, &has_forgotten);
                }
            }
        }
    }

    /// Whether some majority may have had a receipt that no voter which answered still has.
    fn may_lose(inquiry: &Inquiry<usize>, has_forgotten: &[bool]) -> bool {
        let lacking = inquiry.voters.iter().filter(|(id, shown)| shown.is_none() || has_forgotten[*id]);
        lacking.count() >= majority(has_forgotten.len())
    }

    fn waits(verdict: &Verdict<usize>) -> bool {
        matches!(verdict, Verdict::Wait(_))
    }

    #[test]
    fn any_minority_of_old_disks_loses_nothing_with_any_voters_silent() {
        explore(|inquiry, has_forgotten| {
            let is_minority = has_forgotten.iter().filter(|it| **it).count() < majority(has_forgotten.len());
            let is_lost = may_lose(inquiry, has_forgotten) && !waits(&inquiry.verdict(|_| false));
            assert!(!(is_minority && is_lost), "{inquiry:?}, {has_forgotten:?}");
        });
    }

    #[test]
    fn no_excuse_loses_a_receipt_on_the_same_branch_unless_most_disks_are_old_and_one_hides_it() {
        explore(|inquiry, has_forgotten| {
            let old = || inquiry.voters.iter().filter(|(id, shown)| shown.is_some() && has_forgotten[*id]);
            let is_hidden = old().count() >= majority(has_forgotten.len())
                && old().any(|(_, shown)| *shown == Some(Original))
                && !inquiry.witnesses.contains(&(WITNESS, Witness::Ahead));
            if may_lose(inquiry, has_forgotten) && !is_hidden {
                for excused in 0..2 << WITNESS {
                    let verdict = inquiry.verdict(|id| excused >> id & 1 == 1);
                    assert_ne!(verdict, Verdict::Serve, "{inquiry:?}, {has_forgotten:?}, {excused:b}");
                }
            }
        });
    }

    #[test]
    fn a_wait_ends_once_all_that_it_names_are_excused_and_no_sooner() {
        explore(|inquiry, _| {
            let is_voter = |id: &usize| *id != WITNESS;
            let Verdict::Wait(awaited) = inquiry.verdict(|_| false) else {
                assert!(inquiry.witnesses.iter().all(|(_, it)| *it == Witness::Spare), "{inquiry:?}");
                return assert!(!inquiry.lacks_voters(|_| false), "{inquiry:?}");
            };
            assert_eq!(inquiry.lacks_voters(|_| false), awaited.iter().any(is_voter), "{inquiry:?}");
            assert_eq!(waits(&inquiry.verdict(|id| awaited.contains(id))), !inquiry.has_quorum());
            for left in &awaited {
                assert!(!is_voter(left) || inquiry.voters[*left].1.is_none(), "{inquiry:?}");
                assert!(waits(&inquiry.verdict(|id| id != left)), "{inquiry:?} without {left}");
            }
        });
    }

    #[test]
    fn a_proven_majority_or_all_with_a_minority_suspect_need_no_spare_witness_and_no_branch() {
        explore(|inquiry, _| {
            let count = |wanted| inquiry.voters.iter().filter(|(_, shown)| *shown == wanted).count();
            let quorum = majority(inquiry.voters.len());
            let is_enough =
                count(Some(Proven)) >= quorum || count(None) == 0 && count(Some(Suspect)) < quorum;
            if inquiry.witnesses.iter().all(|(_, it)| *it == Witness::Spare) {
                assert_eq!(inquiry.verdict(|_| false) == Verdict::Serve, is_enough, "{inquiry:?}");
            }
        });
    }

    #[test]
    fn of_two_verdicts_the_more_cautious_holds() {
        let rising = [Verdict::Serve, Verdict::NewBranch(Risk::Copies), Verdict::NewBranch(Risk::Excused)];
        let rising = [&rising[..], &[Verdict::Wait(vec![2])]].concat();
        for (this, that) in (0..4).flat_map(|this| (0..4).map(move |that| (this, that))) {
            assert_eq!(rising[this].clone().and(rising[that].clone()), rising[this.max(that)]);
        }
        assert_eq!(Verdict::Wait(vec![1, 3]).and(Verdict::Wait(vec![2, 3])), Verdict::Wait(vec![1, 2, 3]));
    }
}
