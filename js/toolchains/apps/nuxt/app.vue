<script setup>
import Prices from "./Prices.vue";

const { data } = await useFetch("/api/receipt");
</script>

<template>
  <p>{{ data }}</p>
  <Prices />
</template>
