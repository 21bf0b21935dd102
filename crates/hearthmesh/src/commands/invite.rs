//! `hearthmesh invite`: leave for one volunteer to join, or for several by one link.

use anyhow::{Result, ensure};
use hearthmesh_host::operator::Issuer;
use hearthmesh_protocol::{
    Cell, Invitation, Name, Serial, Stage, Terms,
    placed::{FLAGS_TO_CLOSE, JoinLink, LinkTerms, PROBATION_HOPS, USES_MAX},
};

use super::{Outcome, token::expiry_s};
use crate::settings::OperatorArgs;

#[derive(clap::Args)]
pub struct Args {
    /// Make one link that so many machines can use. It cannot tell people apart, so a cheater can come back by it
    // Spares the operator a private message for each volunteer. Off, since a flagged cheater can take another of
    // its uses. Turn it on to recruit strangers. See journal/one-link.md.
    #[arg(long, default_value_t = 1, value_name = "N", conflicts_with_all = ["stage", "back"])]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(USES_MAX)))]
    uses: u16,
    /// The stage to serve, counted from 1 [default: wherever the pool needs the machine]
    #[arg(long, conflicts_with = "back")]
    stage: Option<Stage>,
    /// The cell to work for, best the nearest [default: each of the pool's cells in turn]
    #[arg(long, value_name = "N")]
    cell: Option<Cell>,
    /// Invites back, in `exact` only, a volunteer that was flagged on drift alone, such as s3-0. It needs a new
    /// key and gets a new name, and the ledger links the two
    #[arg(long, value_name = "NAME")]
    back: Option<Name>,
    /// For whom it is, to list and revoke it by; it stays on this machine
    #[arg(long, default_value = "-")]
    name: String,
    /// It expires unless it is used within so many days
    #[arg(long, default_value_t = 7.0)]
    days: f64,
    #[command(flatten)]
    operator: OperatorArgs,
}

/// Follows the number in the issuer's note of a shared link.
const SHARED: &str = " uses";

pub fn run(args: Args) -> Result<Outcome> {
    let (pool, issuer) = args.operator.load()?;
    let stage = args.stage.or(args.back.map(|name| name.stage));
    let expires_s = expiry_s(args.days)?;
    let cells = pool.cells().count();
    ensure!(
        args.cell.is_none_or(|it| it.index() < cells),
        "this pool's last cell is {}",
        cells - 1
    );
    let cell_for = |pipeline| args.cell.unwrap_or(Cell::in_turn(pipeline, cells));
    let (terms, mut words) = match (stage, args.uses) {
        (Some(stage), _) => {
            ensure!(stage.position() < pool.stages, "this pool has {} stages", pool.stages);
            (
                issuer.next_terms(stage, args.back.map(|name| name.index), cell_for)?,
                format!("stage {stage}"),
            )
        }
        (None, uses) => {
            let turn = |[single, shared]: [usize; 2]| {
                if uses == 1 { single / pool.stages } else { shared }
            };
            let terms = new_link(&issuer, uses, |earlier| cell_for(turn(earlier)))?;
            (terms, if uses == 1 { "any stage".into() } else { format!("{uses}{SHARED}") })
        }
    };
    if cells > 1 {
        if args.cell.is_none() && args.uses > 1 {
            eprintln!(
                "All who use this link work for cell {}. The next one leads to another.",
                terms.cell()
            );
        }
        words += &format!(", cell {}", terms.cell());
    }
    let serial = terms.serial;
    issuer.note(Serial::Invitation(serial), &args.name, words, Some(expires_s))?;
    let invitation = Invitation::issue(&issuer.key, pool.root, terms, expires_s);
    let (_, gateway) = pool.gateways_in(terms.cell()).next().expect("each cell has one");
    let url = gateway.url.clone();
    if stage.is_some() {
        println!("{invitation}");
        eprintln!("To use it: hearthmesh volunteer --join {url} --invitation WORD");
    } else {
        println!("{}", JoinLink { url, invitation });
        eprintln!("To use it: hearthmesh volunteer --join LINK");
    }
    if terms.is_shared() {
        eprintln!(
            "Good for {} machines. They serve only in exact, and the first {PROBATION_HOPS} hops of each are all audited.\n\
             A link cannot tell people apart. It does not stop a flagged cheater from coming back with a new key, \
             nor one person from taking every use, and so perhaps a whole stage or route, or from reading what \
             passes through those machines.\n\
             It takes no more newcomers once {FLAGS_TO_CLOSE} of its machines are flagged. \
             To close it sooner: hearthmesh revoke invitation {serial}. Either way, those who have joined stay.",
            args.uses
        );
    } else {
        eprintln!("Good for one machine. To withdraw it: hearthmesh revoke invitation {serial}");
    }
    Ok(Outcome::Fine)
}

/// A link's id is short, so it is drawn until no earlier one has it. `cell_for` is given the numbers of
/// earlier invitations for one machine, and for several.
fn new_link(
    issuer: &Issuer,
    uses: u16,
    cell_for: impl FnOnce([usize; 2]) -> Cell,
) -> Result<Terms> {
    let issued = issuer.issued()?;
    let invitations = issued.iter().filter(|it| matches!(it.serial, Serial::Invitation(_)));
    let shared = invitations.clone().filter(|it| it.terms.contains(SHARED)).count();
    let cell = cell_for([invitations.count() - shared, shared]);
    loop {
        let terms = LinkTerms::new(rand::random(), uses).in_cell(cell).terms();
        if issued.iter().all(|it| it.serial != Serial::Invitation(terms.serial)) {
            return Ok(terms);
        }
    }
}
