<script>
  import Prices from "../Prices.svelte";

  const { data } = $props();
</script>

<p>{data.receipt}</p>
<Prices />
