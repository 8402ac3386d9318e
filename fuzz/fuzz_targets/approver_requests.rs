//! Sends an approver edited wallet spends, commitments, closes and splices, each with the message that its
//! `policy_data` gives. A refusal and a repeat must count nothing, and no limit may be exceeded.

#![no_main]

#[allow(dead_code, reason = "the approver's tests use the rest")]
#[path = "../../crates/nestsig-approver/tests/approver/fixture.rs"]
mod fixture;
#[allow(dead_code, reason = "the approver's tests use the rest")]
#[path = "../../crates/nestsig-approver/tests/approver/requests.rs"]
mod requests;

use std::sync::LazyLock;

use bitcoin::{Psbt, TapSighashType};
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use nestsig_bolt::{DescribedTransaction, Description, list_spent_outputs};
use nestsig_fuzz::{Edit, apply_edits};
use nestsig_proto::v1::ApproveRequest;
use prost::Message;

use self::fixture::*;
use self::requests::{CAPACITY_SAT, Channel, create_htlc};

const LIMITS_SAT: [(&str, u64); 3] =
    [("wallet", 50_000), ("channels", CHANNEL_LIMIT_SAT), ("funding", 15_000_000)];

/// A channel's life, and a payment. Each has the key of its funding output, if it spends one.
static TEMPLATES: LazyLock<Vec<(ApproveRequest, [u8; 32])>> = LazyLock::new(|| {
    let (mut old, mut new, balance_sat) = (Channel::new(5), Channel::new(6), CAPACITY_SAT - 3_000);
    let funding = old.create_funding(vec![create_wallet_input("a", CAPACITY_SAT + 500)], &[]);
    new.parameters.capacity_sat -= 1_000_400;
    let splice =
        new.create_funding(vec![old.get_input()], &[create_output(COLD_STORAGE, 1_000_000)]);
    let htlcs = vec![create_htlc(0, true, 2_000), create_htlc(1, false, 1_000)];
    let commitment = old.create_commitment(false, 1, balance_sat - 2_000, htlcs);
    let new_balance_sat = balance_sat - 1_000_400;
    let payment = create_psbt(
        vec![create_wallet_input("b", 30_000), create_wallet_input("c", 30_500)],
        vec![create_output(EXCHANGE, 20_000), create_output(derive_wallet_key("main", 1), 40_000)],
    );
    let requests = [
        (old.request_commitment(false, 0, balance_sat), &old),
        (old.request_commitment(true, 0, balance_sat), &old),
        (request_first_input(&funding), &old),
        (old.build_request(DescribedTransaction::Commitment(commitment)), &old),
        (new.request_commitment(false, 0, new_balance_sat), &new),
        (new.request_commitment(true, 0, new_balance_sat), &new),
        (old.request_splice(&splice), &old),
        (new.request_close(vec![create_output(COLD_STORAGE, new_balance_sat + 2_500)]), &new),
        (request_first_input(&payment), &old),
    ];
    requests.map(|(request, channel)| (request, channel.derive_output_key())).into()
});

#[derive(Arbitrary, Debug, Default)]
struct Step {
    template_index: u8,
    policy_data_edits: Vec<Edit>,
    /// Replaces a PSBT by its summary, with these edits.
    summary_edits: Option<Vec<Edit>>,
    /// Of the encoded request, after its message is computed.
    request_edits: Option<Vec<Edit>>,
}

impl Step {
    fn build_request(&self) -> Option<ApproveRequest> {
        let (template, output_key) = &TEMPLATES[usize::from(self.template_index) % TEMPLATES.len()];
        let policy_data = apply_edits(&template.policy_data, &self.policy_data_edits);
        let mut request = ApproveRequest { policy_data: policy_data.into(), ..template.clone() };
        if let Some(Ok(description)) = Description::decode_policy_data(&request.policy_data) {
            let spend = description.build_spend(output_key);
            request.message = spend.map_or(request.message, |spend| spend.sighash.to_vec().into());
        } else if let Ok(psbt) = Psbt::deserialize(&request.policy_data)
            && list_spent_outputs(&psbt).is_some_and(|outputs| !outputs.is_empty())
        {
            let [_, summary] = request_input(&psbt, 0, TapSighashType::Default);
            request.message = summary.message;
            if let Some(edits) = &self.summary_edits {
                request.policy_data = apply_edits(&summary.policy_data, edits).into();
            }
        }
        let edits = self.request_edits.as_deref().unwrap_or_default();
        ApproveRequest::decode(&apply_edits(&request.encode_to_vec(), edits)[..]).ok()
    }
}

/// Returns the verdict of each request.
async fn run_steps(steps: impl Iterator<Item = Step>) -> Vec<Result<(), String>> {
    let (fixture, mut verdicts) = (Fixture::start(), Vec::new());
    let mut usage = fixture.read_usage();
    for request in steps.filter_map(|step| step.build_request()) {
        let verdict = fixture.decide_request(&request).await;
        if verdict.is_ok() {
            usage = fixture.read_usage();
            fixture.assert_approved(&request).await;
        }
        assert_eq!(fixture.read_usage(), usage);
        verdicts.push(verdict);
    }
    for (limit, limit_sat) in LIMITS_SAT {
        assert!(fixture.read_used_amount(limit) <= limit_sat, "{limit}");
    }
    verdicts
}

/// Sends the first `template_count` templates unedited, and then `steps`.
fn run_after_templates(template_count: u8, steps: Vec<Step>) -> Vec<Result<(), String>> {
    static RUNTIME: LazyLock<tokio::runtime::Runtime> = LazyLock::new(|| {
        tokio::runtime::Builder::new_current_thread().enable_all().build().expect("it has no I/O")
    });
    let templates =
        (0..template_count).map(|template_index| Step { template_index, ..Step::default() });
    RUNTIME.block_on(run_steps(templates.chain(steps)))
}

/// Fails if a change of a rule or format keeps the templates from reaching the state.
fn check_set_up() {
    let verdicts = run_after_templates(TEMPLATES.len() as u8, Vec::new());
    assert_eq!(verdicts, vec![Ok(()); TEMPLATES.len()]);
}

fuzz_target!(init: check_set_up(), |input: (u8, Vec<Step>)| {
    run_after_templates(input.0 % TEMPLATES.len() as u8, input.1);
});
