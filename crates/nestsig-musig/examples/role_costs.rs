//! Prints the arithmetic cost of each role's steps, in microseconds per session.
//!
//! The participant is a signer at depth 4 whose ancestors have 3, 2, 3 and 4 children, as in the
//! 30-signer benchmark tree. Each figure is the median over many batches.
//!
//! `cargo run --release -p nestsig-musig --example role_costs [library]`

use std::cell::Cell;
use std::hint::black_box;
use std::iter::zip;
use std::time::{Duration, Instant};

use nestsig_musig::*;

/// Bottom level first.
const GROUP_CHILD_COUNTS: [usize; 3] = [4, 3, 2];
const TOP_CHILD_COUNT: usize = 3;
const BATCH_SIZES: [usize; 6] = [1, 8, 16, 32, 64, 256];
const SESSION_COUNT: usize = 1024;
const MEASUREMENT_DURATION: Duration = Duration::from_millis(150);
const EXTRA_IN: &[u8] = &[0; 40];
const MESSAGE: &[u8] = &[1; 32];

/// An aggregating node, with its children's contributions for each session.
struct Level {
    key: GroupKey,
    lists: Vec<Vec<Contribution>>,
}

fn generate_contributions(
    secret_key: &SecretKey,
    secret_nonces: &[SecretNonce],
) -> Result<Vec<Contribution>> {
    let inputs: Vec<_> = secret_nonces
        .iter()
        .map(|secret_nonce| NonceInput { secret_nonce, extra_in: EXTRA_IN })
        .collect();
    generate_nonces(secret_key, &inputs).into_iter().collect()
}

/// Predictable, so that several measurements can sign with one nonce. The keys are ephemeral.
fn create_secret_nonce(session_index: usize) -> SecretNonce {
    let mut bytes = [1; 32];
    bytes[..8].copy_from_slice(&(session_index as u64).to_be_bytes());
    SecretNonce::from_random_bytes(&mut bytes)
}

/// Returns the parent of `child`; the other children are new signers.
fn create_level(
    child: (PublicKey, Vec<Contribution>),
    child_count: usize,
    secret_nonces: &[SecretNonce],
) -> Result<Level> {
    let mut children = vec![child];
    while children.len() < child_count {
        let secret_key = SecretKey::generate()?;
        children
            .push((secret_key.public_key(), generate_contributions(&secret_key, secret_nonces)?));
    }
    children.sort_by_key(|&(key, _)| key);
    let get_list = |index| children.iter().map(|(_, contributions)| contributions[index]).collect();
    Ok(Level {
        key: GroupKey::new(children.iter().map(|&(key, _)| key))?,
        lists: (0..SESSION_COUNT).map(get_list).collect(),
    })
}

fn print_costs<Item, Output>(
    name: &str,
    items: &[Item],
    mut run_batch: impl FnMut(&[Item]) -> Output,
) {
    print!("{name:<52}");
    for batch_size in BATCH_SIZES {
        let deadline = Instant::now() + MEASUREMENT_DURATION;
        let mut durations = Vec::new();
        for batch in items.chunks_exact(batch_size).cycle() {
            let start = Instant::now();
            black_box(run_batch(batch));
            durations.push(start.elapsed());
            if start > deadline {
                break;
            }
        }
        durations.sort();
        print!("{:>8.2}", durations[durations.len() / 2].as_secs_f64() * 1e6 / batch_size as f64);
    }
    println!();
}

/// The state of all sessions after round 1.
struct Sessions {
    secret_key: SecretKey,
    key_path: KeyPath,
    contributions: Vec<Contribution>,
    top: Level,
    /// The nonce path of each session without its top level.
    lower_paths: Vec<Vec<u8>>,
}

fn measure_round_one() -> Result<Sessions> {
    let secret_key = SecretKey::generate()?;
    let secret_nonces: Vec<_> = (0..SESSION_COUNT).map(create_secret_nonce).collect();
    print_costs("signer: generate_nonces", &secret_nonces, |batch| {
        generate_contributions(&secret_key, batch)
    });
    let contributions = generate_contributions(&secret_key, &secret_nonces)?;

    let mut child = (secret_key.public_key(), contributions.clone());
    let mut levels = Vec::new();
    let mut lower_paths = vec![Vec::new(); SESSION_COUNT];
    for child_count in GROUP_CHILD_COUNTS {
        let Level { key, lists } = create_level(child, child_count, &secret_nonces)?;
        let lists: Vec<_> = lists.iter().map(Vec::as_slice).collect();
        let name = format!("group: aggregate_contributions, {child_count} children");
        print_costs(&name, &lists, |batch| aggregate_contributions(&key, batch));
        child = (key.key(), Vec::new());
        for ((nonce, children), path) in
            zip(zip(aggregate_contributions(&key, &lists), lists), &mut lower_paths)
        {
            let mut level = Vec::new();
            nonce?.encode_level(children, &mut level);
            path.splice(..0, level);
            child.1.push(nonce?.contribution());
        }
        levels.insert(0, key.child_keys().to_vec());
    }
    let top = create_level(child, TOP_CHILD_COUNT, &secret_nonces)?;
    levels.insert(0, top.key.child_keys().to_vec());
    let key_path = KeyPath::new(&levels, secret_key.public_key())?;
    Ok(Sessions { secret_key, key_path, contributions, top, lower_paths })
}

fn measure_round_two(sessions: &Sessions, template: KeySelector) -> Result<()> {
    let Sessions { secret_key, key_path, contributions, top, lower_paths } = sessions;
    let next_channel = Cell::new(0);
    let create_selectors = |count| -> Vec<_> {
        let create_selector = || KeySelector {
            channel: Some(next_channel.replace(next_channel.get() + 1)),
            ..template
        };
        std::iter::repeat_with(create_selector).take(count).collect()
    };
    let selectors = create_selectors(SESSION_COUNT);
    let key_requests: Vec<_> = selectors.iter().map(|selector| (&top.key, selector)).collect();
    let keys: Vec<_> = derive_keys(&key_requests).into_iter().collect::<Result<_>>()?;
    print_costs("  top: derive_keys, cached", &key_requests, derive_keys);

    let top_inputs: Vec<_> = zip(zip(&keys, &selectors), &top.lists)
        .map(|((key, selector), contributions)| TopInput {
            group_key: &top.key,
            key,
            selector,
            message: MESSAGE,
            contributions,
        })
        .collect();
    print_costs("  top: begin_top_sessions", &top_inputs, begin_top_sessions);
    let top_sessions: Vec<_> =
        begin_top_sessions(&top_inputs).into_iter().collect::<Result<_>>()?;

    let requests: Vec<_> = zip(&top_sessions, lower_paths)
        .map(|(session, lower_path)| [session.nonce_path(), lower_path].concat())
        .collect();
    let inputs: Vec<_> = zip(zip(&requests, &selectors), contributions)
        .map(|((nonce_path, selector), Contribution { digest, .. })| SessionInput {
            key_path,
            selector,
            message: MESSAGE,
            nonce_path,
            digest,
        })
        .collect();
    print_costs("  group: check_nonce_paths", &inputs, |batch| check_nonce_paths(batch));
    print_costs("  signer, group: derive_sessions, cached key", &inputs, derive_sessions);

    let values: Vec<_> = derive_sessions(&inputs).into_iter().collect::<Result<_>>()?;
    let create_check = |&index: &usize| {
        let (values, nonce) = (values[index], contributions[index].nonce);
        let signature = sign(secret_key, create_secret_nonce(index), EXTRA_IN, &values)?;
        Ok(PartialCheck { values, key: secret_key.public_key(), nonce, signature })
    };
    let create_checks =
        |batch: &[usize]| batch.iter().map(create_check).collect::<Result<Vec<_>>>();
    let indices: Vec<_> = (0..SESSION_COUNT).collect();
    print_costs("  signer: sign", &indices, create_checks);
    print_costs("  group: verify_partial_signatures", &create_checks(&indices)?, |batch| {
        assert!(
            !verify_partial_signatures(batch).contains(&false),
            "a partial signature is invalid"
        );
    });
    print_costs("  every node: derive_keys, not cached", &indices, |batch| {
        derive_keys(
            &create_selectors(batch.len())
                .iter()
                .map(|selector| (&top.key, selector))
                .collect::<Vec<_>>(),
        )
    });
    Ok(())
}

fn main() -> Result<()> {
    if std::env::args().nth(1).as_deref() == Some("library") {
        nestsig_curve::set_backend(nestsig_curve::Backend::Library);
    }
    println!("{:<52}{}", "batch size", BATCH_SIZES.map(|size| format!("{size:>8}")).concat());
    let sessions = measure_round_one()?;
    println!("channel key");
    measure_round_two(&sessions, KeySelector::default())?;
    println!("counterparty");
    let counterparty = Counterparty {
        key: SecretKey::generate()?.public_key(),
        nonce: sessions.contributions[0].nonce,
    };
    measure_round_two(
        &sessions,
        KeySelector {
            channel: None,
            taproot: Some(Taproot::Bip86),
            counterparty: Some(counterparty),
        },
    )
}
