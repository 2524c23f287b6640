//! Reading workload files.

use flotilla_load::{
    Population, Workload, faults,
    workload::{FaultKind, Target},
};
use std::path::{Path, PathBuf};

const GOOD: &str = r#"name = "t"
seed = 1
chains = 8
users = 100
[[phase]]
seconds = 600
rate = 50
mix = [{ kind = "transfer", share = 0.5 }, { kind = "cross_swap", share = 0.5, span = [2, 5], pool = { chain = 7 } }]
[[fault]]
at = 2
kind = "kill"
target = "chain:7"
"#;

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn every_example_is_valid() {
    let examples = files_under(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads"));
    assert!(examples.len() > 3);
    // Those need artifacts from third parties' packages. `tests/run` builds them and runs each.
    for path in examples.into_iter().filter(|path| !path.parent().unwrap().ends_with("real")) {
        let workload = Workload::read(&path).unwrap();
        Population::of(&workload, true).supports(&workload).unwrap();
    }
}

#[test]
fn a_byte_order_mark_and_crlf_change_nothing() {
    assert_eq!(
        Workload::parse(&format!("\u{feff}{}", GOOD.replace('\n', "\r\n"))),
        Ok(Workload::parse(GOOD).unwrap())
    );
}

#[test]
fn mistakes_name_the_file_the_key_and_the_cause() {
    let cases = [
        ("users = 100", "", "top level: missing field `users`"),
        ("users = 100", "users = 0", "users: 0 is not between 1 and"),
        ("users = 100", "users = = 1", "syntax: TOML parse error at line 4"),
        ("chains = 8", "chains = 65", "chains: 65 is not between 1 and 64"),
        ("rate = 50", "rate = nan", "phase[0].rate: NaN is not between"),
        ("rate = 50", "rate = 'fast'", "phase[0].rate: invalid type"),
        ("rate = 50", "rte = 50", "phase[0].rte: unknown field `rte`"),
        ("\"transfer\", share = 0.5", "\"transfer\", share = 0.4", "phase[0].mix: the shares sum to 0.9000"),
        ("\"transfer\"", "\"teleport\"", "phase[0].mix[0].kind: unknown variant `teleport`"),
        ("\"transfer\"", "\"burn_gas\"", "phase[0].mix[0].gas: this kind needs it"),
        ("[2, 5]", "[2, 9]", "phase[0].mix[1].span: [2, 9] must ascend"),
        ("chain = 7", "chain = 9", "phase[0].mix[1].pool.chain: 9 is not between 1 and 8"),
        ("chain:7", "leader", "fault[0].target: unknown target `leader`"),
        ("chain:7", "chain:9", "fault[0].target: 9 is not between 1 and 8"),
        ("\"kill\"", "\"reorg\"", "fault[0].depth: a reorg needs one"),
        ("at = 2", "at = 601", "fault[0].at: 601 is not between 0 and 600"),
    ];
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    for (right, wrong, expected) in cases {
        std::fs::write(&path, GOOD.replace(right, wrong)).unwrap();
        let message = Workload::read(&path).unwrap_err().to_string();
        assert!(message.starts_with(&format!("{}: {expected}", path.display())), "{message}");
    }
}

#[test]
fn a_population_says_what_a_workload_lacks() {
    let workload = Workload::parse(GOOD).unwrap();
    assert_eq!(Population::standard(8, 100).supports(&workload), Ok(()));
    assert_eq!(Population::standard(8, 99).supports(&workload).unwrap_err().key, "users");
    let v3 = Workload::parse(&GOOD.replace("chain = 7", "chain = 7, version = 'v3'")).unwrap();
    assert_eq!(Population::standard(8, 100).supports(&v3).unwrap_err().key, "pool");
    assert_eq!(Population::of(&v3, false).validate().unwrap_err().cause, "v3 needs --uniswap");
}

#[test]
fn random_faults_follow_the_seed_cover_every_kind_and_never_overlap() {
    let mut workload =
        Workload::parse(&GOOD.replace("\"kill\"\ntarget = \"chain:7\"", "\"random\"")).unwrap();
    let drawn = faults::expand(&workload);
    assert_eq!(drawn, faults::expand(&workload));
    assert!(drawn.windows(2).all(|pair| pair[0].at + pair[0].seconds.unwrap_or(0.0) < pair[1].at));
    for kind in FaultKind::TARGETED.into_iter().chain([FaultKind::Reorg]) {
        assert!(drawn.iter().any(|fault| fault.kind == kind));
    }
    assert!(Target::ROLES.iter().all(|role| drawn.iter().any(|fault| fault.target == Some(*role))));
    workload.seed += 1;
    assert_ne!(drawn, faults::expand(&workload));
}
